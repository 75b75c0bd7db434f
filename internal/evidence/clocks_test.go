package evidence

import (
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

func (b *bench) expectSampling(instant, truth clock.Time) {
	b.t.Helper()
	if earliest, latest, _ := b.SamplingClock(0, Instant{At: instant}); truth < earliest || truth > latest {
		b.t.Errorf("at %v the station's clock read %v, which is not from %v to %v", instant.Sub(0), truth.Sub(0), earliest.Sub(0), latest.Sub(0))
	}
}

func TestFrameThatWaitedThroughALossOfTimeDoesNotSetTheClock(t *testing.T) {
	const loss = 3 * time.Second
	b := newBench(t)
	b.take(1, wire.Frame{Station: "s", Incarnation: 1, Seq: 3, Sampling: midway(1)})
	b.ClockLost(loss)
	b.take(2, wire.Frame{Station: "s", Incarnation: 1, Seq: 2, Sampling: midway(2).Add(loss)})
	b.expectSampling(midway(3), midway(3).Add(loss))
}

func TestVeryLateFrameMayComeFromAClockThatStoodStill(t *testing.T) {
	b := newBench(t)
	late := wire.Frame{Station: "s", Incarnation: 1, Seq: 2, Sampling: midway(1)}
	b.Take(midway(3), 1, Moment{midway(1), midway(3), -clock.Never}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, Frames: []wire.Frame{late}}}}, b)
	b.expectSampling(midway(3), midway(1))
	b.expectSampling(midway(3), midway(3))
}

func TestStationsClockMayHaveStoodStillWhileItsRelationWasWide(t *testing.T) {
	b := newBench(t)
	snapshot := wire.Frame{Station: "s", Incarnation: 2, Seq: 1, Snapshot: true, Digest: b.Stations[0].WantedDigest, Sampling: midway(1)}
	b.Take(midway(6), 1, Moment{midway(1), midway(6), -clock.Never}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, Frames: []wire.Frame{snapshot}}}}, b)
	b.take(9, wire.Frame{Station: "s", Incarnation: 2, Seq: 2, Sampling: midway(5)})
	b.expectSampling(midway(7), midway(5))
}

func TestStationsClockMayHaveStoodStillBeforeItWasFirstRelated(t *testing.T) {
	b := newBench(t)
	b.take(9, wire.Frame{Station: "s", Incarnation: 2, Seq: 1, Snapshot: true, Digest: b.Stations[0].WantedDigest, Sampling: midway(5)})
	b.expectSampling(midway(7), midway(5))
	b.expectSampling(midway(7), midway(3))
}
