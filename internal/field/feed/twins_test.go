package feed

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

func TestValueThatTwoSensorsReadIsUnknown(t *testing.T) {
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
		{"feed://kw", "feed://kw?scale=2", "b", false},
		{"feed://kw", "feed://kw", "a", true},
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

func TestSharedKeyIsReadByEachSensorThatStatesIt(t *testing.T) {
	s := NewSampler(Config{Stations: 3})
	for i, facts := range []string{"shared_key", "shared_key", ""} {
		s.Enrol(0, i, []wire.Spec{{ID: fmt.Sprint(i), Max: 500, Period: time.Second, Source: "feed://kw", Assume: facts}}, []int{-1})
	}
	for i, known := range []bool{true, true, false} {
		if got := s.reading(s.stations[i].channels[0], 100, ""); math.IsNaN(got) == known {
			t.Errorf("sensor %d gave %v", i, got)
		}
	}
}

func TestTwoNamesAtOneAddressAreOneBrokerUnlessShownOrStatedOtherwise(t *testing.T) {
	for name, c := range map[string]struct {
		other        Identity
		facts        string
		silent, want bool
	}{
		"one broker":                    {other: Identity{"here:1", "here:", true}},
		"one that is said to be two":    {other: Identity{"here:1", "here:", true}, facts: "own_broker"},
		"two that answered a roll call": {other: Identity{"here:2", "here:", true}, want: true},
		"one that did not":              {other: Identity{"here:2", "here:", false}},
		"one that is said to be apart":  {other: Identity{"here:2", "here:", false}, facts: "own_broker", want: true},
		"one that has given no value":   {other: Identity{"here:2", "here:", false}, silent: true, want: true},
		"one at another address":        {other: Identity{"there:1", "there:", false}, want: true},
	} {
		s := NewSampler(Config{Stations: 2, Host: new(yard)})
		s.Enrol(0, 0, []wire.Spec{{ID: "a", Max: 500, Period: time.Second, Source: "mqtt://a:1/yard"}}, []int{-1})
		s.Enrol(0, 1, []wire.Spec{{ID: "b", Max: 500, Period: time.Second, Source: "mqtt://b:1/yard", Assume: c.facts}}, []int{-1})
		s.Identified(source.Broker{Address: "a:1"}, Identity{"here:1", "here:", true})
		if s.Identified(source.Broker{Address: "b:1"}, c.other); !c.silent {
			s.Put(0, source.FedOf("mqtt://b:1/yard").Address(), &Value{Number: 100})
		}
		if got := s.reading(s.stations[0].channels[0], 100, ""); math.IsNaN(got) == c.want {
			t.Errorf("%s gave %v", name, got)
		}
	}
}
