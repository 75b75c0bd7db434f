package feed

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

func TestValueAtABrokerThatTwoSensorsReadIsUnknown(t *testing.T) {
	const topic = "mqtt://broker/yard?json="
	for _, c := range []struct {
		first, other, id string
		known            bool
	}{
		{topic + "kw", topic + "kw", "b", false},
		{topic + "kw", topic + "kw&time=at", "b", false},
		{topic + "kw", "mqtt://broker./yard?user=south&json=kw", "b", false},
		{topic + "kw", topic + "kw", "a", true},
		{topic + "kw", topic + "volts", "b", true},
		{"feed://kw", "feed://kw", "b", true},
	} {
		s := NewSampler(Config{Stations: 2})
		s.Enrol(0, 0, []wire.Spec{{ID: "a", Max: 500, Period: time.Second, Source: c.first}}, []int{-1})
		s.Enrol(0, 1, []wire.Spec{{ID: c.id, Max: 500, Period: time.Second, Source: c.other}}, []int{-1})
		if got := s.reading(s.stations[0].channels[0], 100, ""); math.IsNaN(got) == c.known {
			t.Errorf("%+v gave %v", c, got)
		}
		s.Enrol(0, 1, []wire.Spec{{ID: "c", Max: 500, Period: time.Second, Source: topic + "amps"}}, []int{-1})
		if got := s.reading(s.stations[0].channels[0], 100, ""); got != 100 {
			t.Errorf("%+v gave %v once the other had gone", c, got)
		}
	}
}

func TestTwoNamesOfABrokerAreOneWhileTheyLeadToOneAddress(t *testing.T) {
	s := NewSampler(Config{Stations: 2})
	for i, name := range []string{"a", "b"} {
		s.Enrol(0, i, []wire.Spec{{ID: name, Max: 500, Period: time.Second, Source: "mqtt://" + name + ":1883/yard"}}, []int{-1})
	}
	s.Identified(source.Broker{Address: "a:1883"}, "127.0.0.1:1883")
	for _, c := range []struct {
		peer  string
		known bool
	}{{"b:1883", true}, {"127.0.0.1:1883", false}, {"192.0.2.1:1883", true}} {
		s.Identified(source.Broker{Address: "b:1883"}, c.peer)
		if got := s.reading(s.stations[0].channels[0], 100, ""); math.IsNaN(got) == c.known {
			t.Errorf("%+v gave %v", c, got)
		}
	}
}
