package feed

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/wire"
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
