package station

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestVerdictWaitsForAServerThatKnewTheClock(t *testing.T) {
	for name, c := range map[string]struct {
		stop            time.Duration
		answers, broken bool
	}{
		"a stop":           {4 * time.Second, true, false},
		"no stop":          {0, true, true},
		"a silent witness": {4 * time.Second, false, true},
	} {
		y := newYard()
		s, witness := &y.stations[0], y.inUse
		acknowledge := func(link int, lost time.Duration) {
			y.Tick(y.now)
			down := status(link)
			down.Sent, down.Orders = y.now.Add(lost), []wire.Order{{Station: "s", Ack: s.sent}}
			y.Receive(y.now, link, down)
		}
		sample := func(value float64) {
			y.now = y.now.Add(time.Second)
			y.Reading(y.now, 0, 0, y.now.Sample(time.Second), y.now, 0, value)
		}
		meter := wire.Spec{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}
		y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{meter}}})
		sample(10)
		acknowledge(witness, 0)
		for range 4 {
			sample(15)
			if acknowledge((witness+1)%y.Servers, c.stop); c.answers {
				down := status(witness)
				down.Sent = y.now.Add(c.stop)
				y.Receive(y.now, witness, down)
			}
		}
		if r := s.members[0].rate; r.broken != c.broken || r.excess != 0 {
			t.Errorf("with %s, the station has %+v", name, r)
		}
	}
}

func TestJumpThatAProvenStopExplainsIsNotSaved(t *testing.T) {
	for value, saved := range map[float64]bool{15: false, 50: true} {
		y := newYard()
		s := &y.stations[0]
		meter := wire.Spec{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}
		y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{meter}}})
		y.Reading(y.now, 0, 0, y.now.Sample(time.Second), y.now, 0, 10)
		y.Tick(y.now)
		for _, lost := range []time.Duration{0, 4 * time.Second} {
			down := status(y.inUse)
			down.Sent, down.Orders = y.now.Add(lost), []wire.Order{{Station: "s", Ack: s.sent}}
			y.Receive(y.now, y.inUse, down)
			y.now = y.now.Add(time.Second / 2)
		}
		if y.Reading(y.now, 0, 0, y.now.Sample(time.Second), y.now, 0, value); (len(s.excursions.jumped) > 0) != saved || !s.members[0].rate.doubted {
			t.Errorf("after a move to %v, it keeps %v and has %+v", value, s.excursions.jumped, s.members[0].rate)
		}
	}
}

func TestVerdictWaitsForTheWitnessOfAServerOnThisMachine(t *testing.T) {
	const longAgo = time.Minute
	for stop, broken := range map[time.Duration]bool{0: true, time.Second: true, 20 * time.Second: false} {
		y := newYard()
		s := &y.stations[0]
		sample := func(value float64, lost time.Duration) {
			y.now = y.now.Add(time.Second)
			y.Reading(y.now, 0, 0, y.now.Sample(time.Second), y.now, 0, value)
			y.Tick(y.now)
			down := status(y.inUse)
			down.Sent, down.Orders, down.SharesClock, down.Lost = y.now, []wire.Order{{Station: "s", Ack: s.sent}}, true, longAgo+lost
			y.Receive(y.now, y.inUse, down)
		}
		meter := wire.Spec{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}
		y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{meter}}})
		sample(10, 0)
		sample(30, 0)
		for range 4 {
			sample(30, stop)
		}
		if r := s.members[0].rate; r.broken != broken || r.excess != 0 {
			t.Errorf("after a stop of %v, the station has %+v", stop, r)
		}
	}
}

// The meter keeps to its rate through a stop of 20 s, during which its server restarts.
func TestKnownBugStopAndARestartMarkASoundRate(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		y := newYard()
		s := &y.stations[0]
		sample := func(value float64, serverAhead time.Duration) {
			y.now = y.now.Add(time.Second)
			y.Reading(y.now, 0, 0, y.now.Sample(time.Second), y.now, 0, value)
			y.Tick(y.now)
			down := status(y.inUse)
			down.Sent, down.Orders = y.now.Add(serverAhead), []wire.Order{{Station: "s", Ack: s.sent}}
			y.Receive(y.now, y.inUse, down)
		}
		meter := wire.Spec{ID: "m", Max: 100, Period: time.Second, MaxRate: 1, Source: "modbus://meter"}
		y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{meter}}})
		sample(10, time.Hour)
		ahead := time.Hour + 20*time.Second
		if restarts {
			ahead = 0
		}
		for range 4 {
			sample(30, ahead)
		}
		if broken := s.members[0].rate.broken; broken && !restarts {
			t.Error("the stop alone marked the rate")
		} else if restarts && !broken {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
	}
}

func TestProvenStopEndsTheSamplesThatItMakesOverdue(t *testing.T) {
	for stop, dropped := range map[time.Duration]bool{time.Second: false, 20 * time.Second: true} {
		y := newYard()
		s, driver := &y.stations[0], &rereads{yard: y}
		meter := wire.Spec{ID: "m", Max: 100, Period: time.Hour, MaxRate: math.Inf(1), Source: "modbus://meter"}
		y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{meter}}})
		y.Driver = driver
		y.Reading(y.now, 0, 0, y.now.Sample(time.Hour), y.now, 0, 10)
		y.Tick(y.now)
		for _, lost := range []time.Duration{0, stop} {
			down := status(y.inUse)
			down.Sent, down.Orders = y.now.Add(lost), []wire.Order{{Station: "s", Ack: s.sent}}
			y.Receive(y.now, y.inUse, down)
			y.now = y.now.Add(time.Second / 2)
		}
		if anew := s.incarnation > firstIncarnation+1 && s.snapshotDue; anew != dropped || driver.any != dropped || (s.members[0].reads == 0) != dropped {
			t.Errorf("after a stop of %v, a new incarnation is %v, and a new read %v", stop, anew, driver.any)
		}
	}
}
