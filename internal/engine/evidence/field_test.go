package evidence

import (
	"testing"
	"time"
)

func TestRoundTripFollowsItsGatewaysGapAtOnce(t *testing.T) {
	b, now := newBench(t), midway(1)
	process := b.stations[0].Process
	usual := process.RoundTrip
	for _, gap := range []time.Duration{80 * time.Millisecond, 0} {
		if b.Take(now, 1, Moment{now, now}, &Batch{Gap: gap}, b); process.RoundTrip != usual+gap {
			t.Errorf("with a gap of %v, a round trip of %v is taken for %v", gap, usual, process.RoundTrip)
		}
	}
}

func TestOldMessagesOverALinkThatWasLeftDoNotSlowTheRoundTrip(t *testing.T) {
	b, then, now := newBench(t), midway(1), midway(6)
	b.Take(then, 2, Moment{then, then}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 2}}}, b)
	process := b.stations[0].Process
	usual := process.RoundTrip
	for range 10 {
		b.Take(now, 1, Moment{then, then}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1}}}, b)
	}
	if process.RoundTrip != usual {
		t.Errorf("a round trip of %v is taken for %v", usual, process.RoundTrip)
	}
}
