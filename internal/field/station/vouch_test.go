package station

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// patientYard vouches each second, with a patience of 700 ms. It has learnt that its sensors' signals take that long.
func patientYard(lags ...time.Duration) *yard {
	y := newYard()
	for sensor, lag := range lags {
		y.stations[0].members[sensor].noteLag(lag)
	}
	y.patientOrder(wire.Order{})
	return y
}

func (y *yard) patientOrder(o wire.Order) {
	o.Station, o.Patience, o.VouchEvery, o.VouchFor = "s", 700*time.Millisecond, time.Second, time.Minute
	down := status(y.inUse)
	down.Orders = []wire.Order{o}
	y.Receive(y.now, y.inUse, down)
}

// signalAt has a signal of sample 1 arrive.
func (y *yard) signalAt(at time.Duration, sensor uint16) {
	y.answerPings(clock.Time(at).Sub(y.now))
	y.Signal(y.now, 0, sensor, wire.Signal{Sample: 1, Promise: firstPromise})
}

func TestVouchDoesNotWaitOutItsPatienceForAQuickSensor(t *testing.T) {
	y := patientYard(10*time.Millisecond, 10*time.Millisecond)
	y.signalAt(1010*time.Millisecond, 0)
	y.pass(50 * time.Millisecond)
	if sent := y.frames(); len(sent) != 1 || len(sent[0].Vouch.Behind) != 1 {
		t.Errorf("it sent %+v", sent)
	}
}

func TestSensorsThatHaveSlowedAreFollowedUpAlthoughOneIsStillMissing(t *testing.T) {
	y := patientYard(10*time.Millisecond, 10*time.Millisecond)
	y.signalAt(1200*time.Millisecond, 0)
	y.frames()
	y.pass(100 * time.Millisecond)
	if sent := y.frames(); len(sent) != 1 || len(sent[0].Vouch.Behind) != 1 {
		t.Errorf("it sent %+v", sent)
	}
}

func TestServerThatAsksHearsOfALateSignalWhileTheNextBeatIsAwaited(t *testing.T) {
	y := patientYard(300*time.Millisecond, 300*time.Millisecond)
	y.signalAt(1300*time.Millisecond, 0)
	y.signalAt(2050*time.Millisecond, 1)
	y.frames()
	y.patientOrder(wire.Order{VouchNow: true})
	y.pass(time.Millisecond)
	if sent := y.frames(); len(sent) != 1 || sent[0].Vouch.Behind[1].Through != 1 {
		t.Errorf("it sent %+v", sent)
	}
}

func TestNewsOfASensorsReturnBringsItsLateSample(t *testing.T) {
	for _, nextBeatIsOver := range []bool{false, true} {
		y := patientYard(300*time.Millisecond, 300*time.Millisecond)
		y.signalAt(1300*time.Millisecond, 0)
		y.pass(650 * time.Millisecond)
		y.patientOrder(wire.Order{VouchNow: true}) // So the server is told that the second is silent.
		if y.pass(60 * time.Millisecond); nextBeatIsOver {
			y.Signal(y.now, 0, 0, wire.Signal{Sample: 2, Promise: firstPromise})
			y.answerPings(700 * time.Millisecond)
		}
		y.signalAt(time.Duration(y.now)+40*time.Millisecond, 1)
		y.frames()
		y.pass(wire.NoticeDelay + time.Millisecond)
		if sent := y.frames(); len(sent) != 1 || sent[0].Vouch == nil || !slices.Contains(sent[0].Vouch.Behind, wire.Behind{Sensor: 1, Through: 1}) {
			t.Errorf("if the next beat is over (%t), it sent %+v", nextBeatIsOver, sent)
		}
	}
}

func TestNewsOfAReturnWaitsOnlyForOthersThatAreSilent(t *testing.T) {
	y := patientYard(300*time.Millisecond, 300*time.Millisecond)
	y.answerPings(1950 * time.Millisecond)
	y.patientOrder(wire.Order{VouchNow: true}) // So the server is told that both are silent.
	y.pass(10 * time.Millisecond)
	for sensor, want := range []int{0, 1} {
		y.signalAt(time.Duration(y.now)+5*time.Millisecond, uint16(sensor))
		y.frames()
		y.pass(time.Millisecond)
		if sent := y.frames(); len(sent) != want {
			t.Errorf("once sensor %d was back, it sent %+v", sensor, sent)
		}
	}
}

func TestLateSampleIsVouchedForBeforeTheNextSignalEndsItsPromise(t *testing.T) {
	for _, next := range []uint32{0, firstPromise + 2} {
		y := patientYard(800*time.Millisecond, 800*time.Millisecond)
		y.signalAt(2300*time.Millisecond, 0)
		y.frames()
		y.Signal(y.now, 0, 0, wire.Signal{Sample: 2, Promise: next})
		var sent []wire.Frame
		for range 400 {
			y.pass(time.Millisecond)
			sent = append(sent, y.frames()...)
		}
		ended := slices.IndexFunc(sent, func(f wire.Frame) bool { return len(f.Promises) > 0 })
		if ended < 1 || sent[0].Vouch == nil || !slices.Contains(sent[0].Vouch.Behind, wire.Behind{Sensor: 0, Through: 1}) {
			t.Errorf("after a signal of promise %d, it sent %+v", next, sent)
		}
	}
}

func TestSparedSensorNeitherGetsNorDelaysAFollowUp(t *testing.T) {
	for name, c := range map[string]struct {
		spared []uint16
		// after is how many follow-ups each signal brings.
		after [2]int
	}{"neither": {nil, [2]int{0, 1}}, "the slower": {[]uint16{1}, [2]int{1, 0}}, "both": {[]uint16{0, 1, 9}, [2]int{0, 0}}} {
		y := patientYard(400*time.Millisecond, 500*time.Millisecond)
		y.patientOrder(wire.Order{Spared: []uint16{0}})
		y.patientOrder(wire.Order{Spared: c.spared})
		for sensor := range y.stations[0].members {
			y.stations[0].members[sensor].late = true
		}
		y.answerPings(clock.Time(1100 * time.Millisecond).Sub(y.now))
		y.frames()
		for sensor, want := range c.after {
			y.signalAt(time.Duration(1400+100*sensor)*time.Millisecond, uint16(sensor))
			if y.pass(50 * time.Millisecond); len(y.frames()) != want {
				t.Errorf("%s: signal %d did not bring %d follow-ups", name, sensor, want)
			}
		}
	}
}
