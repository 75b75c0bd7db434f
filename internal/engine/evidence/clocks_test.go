package evidence

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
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
	b.ClockLost(clock.Loss{At: midway(1).Add(time.Millisecond), Most: loss})
	b.take(2, wire.Frame{Station: "s", Incarnation: 1, Seq: 2, Sampling: midway(2).Add(loss)})
	b.expectSampling(midway(3), midway(3).Add(loss))
}

func TestVeryLateFrameMayComeFromAClockThatStoodStill(t *testing.T) {
	b := newBench(t)
	late := wire.Frame{Station: "s", Incarnation: 1, Seq: 2, Sampling: midway(1)}
	b.Take(midway(3), 1, Moment{midway(1), midway(3)}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, Frames: []wire.Frame{late}}}}, b)
	b.expectSampling(midway(3), midway(1))
	b.expectSampling(midway(3), midway(3))
}

func TestStationsClockMayHaveStoodStillWhileItsRelationWasWide(t *testing.T) {
	b := newBench(t)
	snapshot := wire.Frame{Station: "s", Incarnation: 2, Seq: 1, Snapshot: true, Digest: b.stations[0].WantedDigest, Sampling: midway(1)}
	b.Take(midway(6), 1, Moment{midway(1), midway(6)}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, Frames: []wire.Frame{snapshot}}}}, b)
	b.take(9, wire.Frame{Station: "s", Incarnation: 2, Seq: 2, Sampling: midway(5)})
	b.expectSampling(midway(7), midway(5))
}

func TestStationsClockMayHaveStoodStillBeforeItWasFirstRelated(t *testing.T) {
	b := newBench(t)
	b.take(9, wire.Frame{Station: "s", Incarnation: 2, Seq: 1, Snapshot: true, Digest: b.stations[0].WantedDigest, Sampling: midway(5)})
	b.expectSampling(midway(7), midway(5))
	b.expectSampling(midway(7), midway(3))
}

// The stop is too short, and the round trip too long, for any contradiction.
func TestBoundsOnAClockHoldOnBothSidesOfAShortStop(t *testing.T) {
	const stop, down = 20 * time.Millisecond, 100 * time.Millisecond
	for _, trip := range []time.Duration{0, down} {
		b := newBench(t)
		take := func(seq uint64, at, sampling clock.Time, trip time.Duration) {
			f := wire.Frame{Station: "s", Incarnation: 2, Seq: seq, Snapshot: seq == 1, Digest: b.stations[0].WantedDigest, Sampling: sampling}
			b.Take(at, 1, Moment{at, at}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, EchoAge: trip, Frames: []wire.Frame{f}}}}, b)
		}
		// The first frame was as slow as the stop is long, so the lower bound has room for the stop or the upper has none.
		before, after := midway(3), midway(3).Add(2*stop)
		if trip == 0 {
			take(1, before, before.Add(-stop), stop)
		} else {
			take(1, before, before, trip)
		}
		take(2, after, after.Add(-stop), trip)
		b.expectSampling(before, before)
		b.expectSampling(after, after.Add(-stop))
	}
}

// The stop is too short, and the round trip too long, for any contradiction.
func TestFrameFromAfterTheServersClockStoodStillDoesNotDateAnEarlierInstant(t *testing.T) {
	const stop, down = 50 * time.Millisecond, 100 * time.Millisecond
	b := newBench(t)
	for seq := range uint64(2) {
		at, lost := midway(3+int64(seq)), time.Duration(seq)*stop
		f := wire.Frame{Station: "s", Incarnation: 2, Seq: seq + 1, Snapshot: seq == 0, Digest: b.stations[0].WantedDigest, Sampling: at.Add(lost + stop)}
		b.Take(at, 1, Moment{at, at}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, EchoAge: down, Frames: []wire.Frame{f}}}}, b)
		b.expectSampling(at.Add(-down), at.Add(lost-down))
	}
}

func TestNoStopIsTooShortOrTooOldToDateASample(t *testing.T) {
	for _, stop := range []time.Duration{5 * time.Millisecond, 90 * time.Millisecond, 600 * time.Millisecond} {
		b := newBench(t)
		b.vouch(1)
		var lost time.Duration
		for k := int64(2); k < 200; k++ {
			if k%3 == 0 {
				lost += stop
			}
			b.take(k, wire.Frame{Station: "s", Incarnation: 1, Seq: uint64(k + 1), Sampling: midway(k).Add(-lost)})
			view, taken := b.View(0, Instant{At: midway(k)}), clock.StartOf(1, time.Second)
			if got := max(view.TakenAt(1), view.EarliestMeasurement(rated, 1)); got > taken || got < taken.Add(-midway(k).Sub(taken)/50) {
				t.Fatalf("after %v of stops of %v, a sample of %v is dated %v", lost, stop, taken.Sub(0), got.Sub(0))
			}
			if got, want := view.TakenAt(view.Last), midway(k).Add(-time.Second-stop-Slack); got < want {
				t.Fatalf("the latest sample at %v is dated %v", midway(k).Sub(0), got.Sub(0))
			}
		}
	}
}

func TestShortStopsAddUpButADoubtThatEndsIsNoStop(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		most, least []time.Duration
		stopped     bool
	}{
		"short stops":                   {[]time.Duration{0, -60 * ms, -120 * ms}, []time.Duration{0, -60 * ms, -120 * ms}, true},
		"a doubt":                       {[]time.Duration{0, 400 * ms, 0}, []time.Duration{0, 0, 0}, false},
		"a stop after the server's own": {[]time.Duration{0, 400 * ms, 0}, []time.Duration{0, 400 * ms, 0}, true},
	} {
		var l leads
		for k := range c.most {
			l.note(1, Lead{midway(int64(k)), c.most[k]}, c.least[k])
		}
		if stopped := l.stoppedBy > 0; stopped != c.stopped {
			t.Errorf("%s: stopped is %v", name, stopped)
		}
	}
}

// A linked device takes that sample as the stop begins, and the station's next frame bears the same reading.
func TestClockMayHaveStoodAtTheReadingThatShowsItsStop(t *testing.T) {
	b, began := newBench(t), clock.StartOf(1, time.Second)
	b.take(9, wire.Frame{Station: "s", Incarnation: 1, Seq: 2, Sampling: began})
	if view := b.View(0, Instant{At: midway(9)}); view.TakenAt(1) > began {
		t.Errorf("a sample of %v is dated %v", began.Sub(0), view.TakenAt(1).Sub(0))
	}
}
