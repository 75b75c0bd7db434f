package evidence

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// fedBench's rated sensor is fed. Its station's clock has lost some time.
type fedBench struct {
	*bench
	lost time.Duration
}

const fedHeartbeat = 3 * time.Second

func newFedBench(t *testing.T) *fedBench {
	b := &fedBench{bench: newBench(t)}
	b.edit(func(s *inventory.Sensor) { s.Source = "feed://a?heartbeat_ms=3000" })
	b.hear(1, wire.Frame{Snapshot: true, Incarnation: 2, Timings: []wire.Timing{{Sensor: rated, Lateness: wire.Lateness{Early: fedHeartbeat}}}})
	b.send(midway(9), wire.Frame{})
	return b
}

func (b *fedBench) send(sampling clock.Time, f wire.Frame) {
	f.Station, f.Incarnation, f.Seq, f.Sampling = "s", 2, b.stations[0].Seq+1, sampling
	at := sampling.Add(b.lost)
	b.Take(at, 1, Moment{at, at}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, Frames: []wire.Frame{f}}}}, b)
}

// sample reports a value of 50, which seemed so old as sample k began.
func (b *fedBench) sample(k int64, age time.Duration) {
	began := clock.StartOf(k, time.Second)
	b.send(began, wire.Frame{
		Measured: []wire.Measured{{Sensor: rated, Sample: k, At: began.Add(-age)}},
		Reports:  []wire.Report{{Sensor: rated, Seq: uint32(k), Sample: k, Values: []float64{50}}},
	})
}

func (b *fedBench) at(sampling clock.Time) interval.Interval {
	view := b.View(b.sensors[rated].SampleGroup, Instant{At: sampling.Add(b.lost)})
	have, _, _ := view.At(rated)
	return have
}

func TestSilentFedSensorAllowsForAShortStopAfterItsLastSample(t *testing.T) {
	b := newFedBench(t)
	b.sample(10, fedHeartbeat)
	b.lost = 90 * time.Millisecond
	b.send(midway(10), wire.Frame{})
	const since = 1990 * time.Millisecond
	if have, live := b.at(clock.StartOf(10, time.Second).Add(since)), 50+2*(fedHeartbeat+since+b.lost).Seconds(); !have.Contains(live) || have.Hi > live+1 {
		t.Errorf("it may be %v, and is in %v", live, have)
	}
}

// The station may never learn of its stop, as when it wakes to a server that had not heard from it.
func TestValueFromJustAfterAStopMayBeOfABacklog(t *testing.T) {
	for stop, want := range map[time.Duration]interval.Interval{50 * time.Millisecond: interval.Point(50), 9 * time.Second: limits} {
		b := newFedBench(t)
		b.lost = stop
		b.send(midway(9).Add(time.Millisecond), wire.Frame{})
		if b.sample(10, 0); b.at(midway(10)) != want {
			t.Errorf("half a second after a stop of %v, it is in %v", stop, b.at(midway(10)))
		}
		if b.sample(11, 0); b.at(midway(11)) != interval.Point(50) {
			t.Errorf("once a program has caught up with a stop of %v, it is in %v", stop, b.at(midway(11)))
		}
	}
}

// The link rounds a frame's clock down, so the stop may have come up to a tick after the reading that shows it.
func TestStopAtTheVeryStartOfALinkedSampleVoidsIt(t *testing.T) {
	for before, want := range map[time.Duration]interval.Interval{0: limits, wire.Tick - 1: limits, wire.Tick: interval.Point(50)} {
		b := &fedBench{bench: newBench(t)}
		b.edit(func(s *inventory.Sensor) { s.Source = "sensor://d/p" })
		b.hear(1, wire.Frame{Snapshot: true, Incarnation: 2, Timings: []wire.Timing{{Sensor: rated}}})
		b.send(midway(9), wire.Frame{})
		b.lost = 2 * time.Second
		b.send(clock.StartOf(10, time.Second).Add(-before), wire.Frame{})
		if b.sample(10, 0); b.at(midway(10)) != want {
			t.Errorf("after a stop that showed %v before its sample, it is in %v", before, b.at(midway(10)))
		}
	}
}
