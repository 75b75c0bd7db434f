package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

func TestJumpStillGetsItsVerdictIfItsSensorIsListedAgain(t *testing.T) {
	list := &wire.SensorList{Sensors: []wire.Spec{{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}}}
	for _, between := range [][]wire.Spec{nil, {{ID: "other", Max: 100, Period: time.Second}}} {
		for stop, broken := range map[time.Duration]bool{0: true, 20 * time.Second: false} {
			h := NewHost(Config{Stations: []string{"a"}, Servers: 1, Driver: newYard()})
			s, at := &h.stations[0], clock.StartOf(1, time.Second)
			s.enrol(list, 0, true)
			h.Reading(0, 0, 0, 0, 0, 0, 10)
			h.Reading(at, 0, 0, 1, at, 0, 20)
			s.enrol(&wire.SensorList{Sensors: between}, at, false)
			s.enrol(list, at, false)
			s.judgeRates(s.sent+1, at, func(clock.Time) (time.Duration, bool) { return stop, false })
			if r := s.members[0].rate; r.broken != broken {
				t.Errorf("after a list of %d and a stop of %v, broken is %v", len(between), stop, r.broken)
			}
		}
	}
}
