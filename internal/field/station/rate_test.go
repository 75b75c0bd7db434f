package station

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

func TestPeriodicJumpIsDoubtedAtOnceAndJudgedByTheServersClock(t *testing.T) {
	for name, c := range map[string]struct {
		stop, ackDelay time.Duration
		broken         bool
	}{
		"no stop":                {broken: true},
		"a stop":                 {stop: 4 * time.Second},
		"too short a stop":       {stop: 2 * time.Second, broken: true},
		"a stop of the server":   {stop: -4 * time.Second, broken: true},
		"a late acknowledgement": {ackDelay: 4 * time.Second, broken: true},
	} {
		y := newYard()
		var lost, delay time.Duration
		var told wire.Health
		hear := func() {
			y.Tick(y.now)
			for _, f := range y.frames() {
				for _, health := range f.Health {
					told = health
				}
			}
		}
		acknowledge := func() {
			y.now = y.now.Add(delay)
			down := status(y.inUse)
			down.Sent, down.Orders = y.now.Add(lost), []wire.Order{{Station: "s", Ack: y.stations[0].sent}}
			y.Receive(y.now, y.inUse, down)
			hear()
		}
		sample := func(value float64) {
			y.now = y.now.Add(time.Second)
			y.Reading(y.now, 0, 0, y.now.Sample(time.Second), y.now, 0, value)
			hear()
		}
		meter := wire.Spec{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}
		y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{meter}}})
		sample(10)
		acknowledge()

		// A step is 2, so this takes 3 s more than the station has counted.
		lost, delay = c.stop, c.ackDelay
		if sample(15); !told.RateDoubted || told.RateBroken || told.JumpExcused {
			t.Errorf("with %s, the jump was told as %+v", name, told)
		}
		if acknowledge(); told.RateBroken != c.broken || told.RateDoubted == c.broken || told.JumpExcused == c.broken {
			t.Errorf("with %s, the verdict was %+v", name, told)
		}
		delay = 0
		for range latenessMemory / time.Second {
			acknowledge()
			sample(15)
		}
		if told.RateBroken != c.broken || told.RateDoubted || (len(y.stations[0].excursions.jumped) > 0) != c.broken {
			t.Errorf("with %s, it ended as %+v", name, told)
		}
	}
}

func TestJumpIsFoundWhenAMemberStartsAfreshOrMoves(t *testing.T) {
	list := &wire.SensorList{Sensors: []wire.Spec{{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}}}
	for name, c := range map[string]struct {
		before []float64
		took   time.Duration
		found  bool
	}{
		"a jump":                       {[]float64{10}, 0, true},
		"a jump that awaits a verdict": {[]float64{10, 50}, 0, true},
		"a steady value":               {[]float64{50}, 0, false},
		"a slow first read":            {[]float64{10}, 40 * time.Second, false},
	} {
		for to := range 2 {
			h := NewHost(Config{Stations: []string{"a", "b"}, Servers: 1, Driver: newYard()})
			h.stations[0].enrol(list, 0, true)
			for k, value := range c.before {
				at := clock.StartOf(int64(k), time.Second)
				h.Reading(at, 0, 0, int64(k), at, 0, value)
			}
			at := clock.StartOf(2, time.Second)
			h.stations[to].enrol(list, at, false)
			h.Reading(at.Add(c.took), to, 0, 2, at, 0, 50)
			if r := h.stations[to].members[0].rate; (r.doubted || r.broken) != c.found {
				t.Errorf("after %s, station %d has %+v", name, to, r)
			}
		}
	}
}

func TestJumpThatMovesBeforeItsVerdictCanStillBeExcused(t *testing.T) {
	list := &wire.SensorList{Sensors: []wire.Spec{{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}}}
	for stop, broken := range map[time.Duration]bool{0: true, 12 * time.Second: true, 20 * time.Second: false} {
		h := NewHost(Config{Stations: []string{"a", "b"}, Servers: 1, Driver: newYard()})
		h.stations[0].enrol(list, 0, true)
		for k, value := range []float64{10, 20, 30} { // Each jump needs 8 s.
			at := clock.StartOf(int64(k), time.Second)
			h.Reading(at, 0, 0, int64(k), at, 0, value)
		}
		at, next := clock.StartOf(3, time.Second), &h.stations[1]
		next.enrol(list, at, false)
		h.Reading(at, 1, 0, 3, at, 0, 30)
		next.judgeRates(next.sent+1, at, func(clock.Time) (time.Duration, bool) { return stop, false })
		if r := next.members[0].rate; r.broken != broken {
			t.Errorf("after a stop of %v, the new station has %+v", stop, r)
		}
	}
}

func TestGapInFedSamplesAllowsForOneHeartbeat(t *testing.T) {
	list := &wire.SensorList{Sensors: []wire.Spec{{ID: "m", Max: 1000, Period: time.Second, MaxRate: 1, Source: "feed://m?heartbeat_ms=60000"}}}
	for value, jumped := range map[float64]bool{80: false, 81: true} {
		h := NewHost(Config{Stations: []string{"a"}, Servers: 1, Driver: newYard()})
		h.stations[0].enrol(list, 0, true)
		h.Reading(0, 0, 0, 0, 0, 0, 0)
		at := clock.StartOf(10, time.Second)
		h.Reading(at, 0, 0, 10, at, 0, value)
		if r := h.stations[0].members[0].rate; r.doubted != jumped {
			t.Errorf("after a rise of %v, the station has %+v", value, r)
		}
	}
}

func TestJumpIsKeptAcrossRestartsAndEditsUntilItsRateIsEdited(t *testing.T) {
	meter := wire.Spec{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}
	for name, c := range map[string]struct {
		edit func(*wire.Spec)
		kept bool
	}{
		"no edit":      {func(*wire.Spec) {}, true},
		"wider limits": {func(s *wire.Spec) { s.Max++ }, true},
		"a new rate":   {func(s *wire.Spec) { s.MaxRate++ }, false},
		"a new period": {func(s *wire.Spec) { s.Period *= 2 }, false},
		"a new source": {func(s *wire.Spec) { s.Source += "2" }, false},
	} {
		for _, restart := range []bool{false, true} {
			y := newYard()
			var saved []Breach
			y.KeepExcursions = func(_ string, all []Breach) { saved = all }
			s, edited := &y.stations[0], meter
			s.enrol(&wire.SensorList{Sensors: []wire.Spec{meter}}, y.now, true)
			for k, value := range []float64{10, math.NaN(), 50} { // A failed read must not hide the jump.
				y.Reading(y.now, 0, 0, int64(k), y.now, 0, value)
			}
			if y.Tick(y.now); restart {
				*s = newStation(s.name, NewHost(Config{}).trails)
				s.recallExcursions(saved)
			}
			c.edit(&edited)
			s.enrol(&wire.SensorList{Sensors: []wire.Spec{edited}}, y.now, true)
			y.Tick(y.now)
			told, _ := s.members[0].health(0, y.now, true)
			if told.RateBroken != (c.kept && restart) || told.RateDoubted != (c.kept && !restart) || told.OutOfRange != nil || (len(saved) > 0) != c.kept {
				t.Errorf("after %s, with a restart: %t, it tells %+v and keeps %v", name, restart, told, saved)
			}
		}
	}
}

func TestRateIsJudgedByTimeWhenASensorIsReadInAnotherWay(t *testing.T) {
	meter := wire.Spec{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}
	for _, kinds := range [][2]wire.Kind{{wire.Live, wire.Periodic}, {wire.Periodic, wire.Live}} {
		// The reads are 10 s apart, and the first may show a value that is a period old.
		for rise, jumped := range map[float64]bool{11: false, 30: true} {
			for _, start := range []int64{-3600, 0, 3600} {
				h := NewHost(Config{Stations: []string{"a"}, Servers: 1, Driver: newYard()})
				for i, kind := range kinds {
					at, value := clock.StartOf(start+10*int64(i), time.Second), rise*float64(i)
					meter.Kind = kind
					if h.stations[0].enrol(&wire.SensorList{Sensors: []wire.Spec{meter}}, at, true); kind == wire.Live {
						h.Read(at, 0, &wire.Report{Sample: at.Add(-meter.Period).Sample(wire.LiveSample), Values: []float64{value}}, 0)
					} else {
						h.Reading(at, 0, 0, at.Sample(meter.Period), at, 0, value)
					}
				}
				if r := h.stations[0].members[0].rate; r.doubted != jumped {
					t.Errorf("with kinds %v from %d s, a rise of %v left %+v", kinds, start, rise, r)
				}
			}
		}
	}
}

func TestJumpAcrossARestartIsFoundUnlessTheTimeExplainsIt(t *testing.T) {
	for away, found := range map[time.Duration]bool{5 * time.Second: true, 40 * time.Second: false} {
		if r := startAndRead(startAndRead(nil, 0, 10).LastReads(0), clock.Time(away), 50).stations[0].members[0].rate; r.doubted != found {
			t.Errorf("after %v it has %+v", away, r)
		}
	}
}
