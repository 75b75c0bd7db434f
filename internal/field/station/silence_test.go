package station

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// healthAfter has both sensors take samples for some seconds with nobody asking, and returns the health that is told.
func (y *yard) healthAfter(seconds int, sample func(sensor uint16, k int64)) (told []wire.Health) {
	for range seconds {
		sample(0, y.now.Sample(time.Second))
		sample(1, y.now.Sample(time.Second))
		for range 100 {
			y.pass(10 * time.Millisecond)
			y.Receive(y.now, y.inUse, status(y.inUse))
			for _, f := range y.frames() {
				told = append(told, f.Health...)
				y.order(wire.Order{Ack: f.Seq})
			}
		}
	}
	return told
}

func TestSilentSensorIsToldOfAtOnceUnasked(t *testing.T) {
	signal := func(y *yard, sensor uint16, k int64) {
		y.Signal(y.now, 0, sensor, wire.Signal{Sample: k, Promise: firstPromise})
	}
	read := func(y *yard, sensor uint16, k int64, value float64) {
		y.Reading(y.now, 0, sensor, k, y.now, 0, value)
		signal(y, sensor, k)
	}
	for name, c := range map[string]struct{ well, lost func(*yard, uint16, int64) }{
		"no signal": {signal, func(*yard, uint16, int64) {}},
		"no reply from its device": {
			func(y *yard, sensor uint16, k int64) { read(y, sensor, k, 1) },
			func(y *yard, sensor uint16, k int64) {
				y.Unanswered(y.now, 0, sensor, k)
				read(y, sensor, k, math.NaN())
			},
		},
	} {
		y := newYard()
		well := func(sensor uint16, k int64) { c.well(y, sensor, k) }
		oneLost := func(sensor uint16, k int64) { []func(*yard, uint16, int64){c.well, c.lost}[sensor](y, sensor, k) }
		if told := y.healthAfter(10, well); len(told) > 0 {
			t.Errorf("%s: while all was well it told %+v", name, told)
		}
		if told := y.healthAfter(1, oneLost); len(told) != 1 || told[0].Sensor != 1 || told[0].SilentFor == 0 {
			t.Errorf("%s: in a second it told %+v", name, told)
		}
		if told := y.healthAfter(20, oneLost); len(told) > 0 {
			t.Errorf("%s: it told again %+v", name, told)
		}
		if told := y.healthAfter(1, well); len(told) != 1 || told[0].SilentFor != 0 {
			t.Errorf("%s: on its return it told %+v", name, told)
		}
	}
}

// A gateway that hangs holds up the requests behind the first, so their reads never come to have no reply.
func TestReadsThatAreHeldUpStaySilentWhenTheServersHaveForgottenAll(t *testing.T) {
	for _, reading := range []bool{true, false} {
		y := newYard()
		y.stations[0].local, y.stations[0].idle = true, !reading
		y.stations[0].sensorList[1].Source = "modbus://gateway"
		y.now, y.sent = y.now.Add(9*time.Second), nil
		newer := status(0)
		newer.Generation++
		y.Receive(y.now, 0, newer)
		y.pass(gatherFor + time.Millisecond)
		frames := y.frames()
		snapshot := frames[slices.IndexFunc(frames, func(f wire.Frame) bool { return f.Snapshot })]
		if silent := snapshot.Health[1].SilentFor >= 8*time.Second; silent != reading {
			t.Errorf("reading (%v), its snapshot has %+v", reading, snapshot.Health)
		}
	}
}

func TestReplyThatGoesInARowCountsAsASignOfItsSensor(t *testing.T) {
	y := newYard()
	y.Report(y.now, 0, &wire.Report{Seq: 2, Values: []float64{0}})
	y.carry()
	k := y.now.Sample(time.Second) + 1
	y.answerPings(clock.StartOf(k, time.Second).Add(700 * time.Millisecond).Sub(y.now))
	y.frames()
	y.order(wire.Order{Commands: []wire.Command{{Probe: true, From: k, Through: k}}})
	y.Reading(y.now, 0, 0, k, y.now, 0, 0)
	y.Report(y.now, 0, &wire.Report{Seq: 3, Sample: k, Values: []float64{0}})
	y.pass(60 * time.Millisecond)
	sent := y.frames()
	if len(sent) != 1 || len(sent[0].Rows) == 0 || slices.ContainsFunc(sent[0].Health, func(h wire.Health) bool { return h.Sensor == 0 && h.SilentFor > 0 }) {
		t.Errorf("it sent %+v", sent)
	}
}
