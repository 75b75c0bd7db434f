package clock

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestSampleLastsFromItsStartUntilTheNext(t *testing.T) {
	for k := int64(-3); k <= 3; k++ {
		start := StartOf(k, time.Second)
		if start.Sample(time.Second) != k || (start-1).Sample(time.Second) != k-1 {
			t.Errorf("sample %d does not begin at %d", k, start)
		}
	}
}

// drifting is a clock as a function of true time.
type drifting struct {
	offset Time
	rate   float64
}

func (c drifting) at(truth time.Duration) Time {
	return c.offset.Add(truth + time.Duration(c.rate*float64(truth)))
}

func TestRelationHoldsTheirClockWhateverTheDriftAndDelay(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		// Delays are spread evenly over their orders of magnitude, from none to 17 s.
		delay := func() time.Duration { return time.Duration(random.Int64N(1 << random.IntN(35))) }
		rate := []float64{-0.001, 0.001, 0.002*random.Float64() - 0.001}[seed%3]
		ours, theirs := drifting{Time(random.Int64N(1e15)), 0}, drifting{Time(random.Int64N(2e18) - 1e18), rate}
		if seed%2 == 0 {
			ours.rate, theirs.rate = rate, 0
		}
		var r Relation
		now := time.Duration(0)
		for range 50 {
			sent := now
			heard := sent + delay()
			spoke := heard + delay()
			now = spoke + delay()
			if gained := r.Observe(After(ours.at(sent), theirs.at(spoke).Sub(theirs.at(heard))), ours.at(now), theirs.at(spoke)); gained != 0 {
				t.Fatalf("seed %d: a steady clock is said to have gained %v", seed, gained)
			}
			for _, truth := range []time.Duration{now, now + delay(), now - delay()} {
				if earliest, latest := r.Theirs(ours.at(truth)); theirs.at(truth) < earliest || theirs.at(truth) > latest {
					t.Fatalf("seed %d: their clock reads %d, outside [%d, %d]", seed, theirs.at(truth), earliest, latest)
				}
				if earliest, latest := r.Ours(theirs.at(truth)); ours.at(truth) < earliest || ours.at(truth) > latest {
					t.Fatalf("seed %d: our clock reads %d, outside [%d, %d]", seed, ours.at(truth), earliest, latest)
				}
			}
			if span := delay(); Soonest(theirs.at(now), theirs.at(now+span)) > ours.at(now+span).Sub(ours.at(now)) {
				t.Fatalf("seed %d: their clock ran %v sooner than Soonest", seed, span)
			}
		}
	}
}

func TestSlowRoundTripKeepsWhatAQuickOneProved(t *testing.T) {
	const ms = Time(time.Millisecond)
	var r Relation
	r.Observe(0, 2*ms, 5001*ms)
	r.Observe(100*ms, 1000*ms, 5500*ms)
	if earliest, latest := r.Theirs(1000 * ms); latest-earliest > 5*ms {
		t.Errorf("the doubt is %v, want the quick trip's 2 ms and 1 ms of drift each way", latest.Sub(earliest))
	}
}

func TestRoundTripThatContradictsThePastReplacesIt(t *testing.T) {
	const ms = Time(time.Millisecond)
	var r Relation
	r.Observe(0, 2*ms, 5001*ms)
	r.Observe(100*ms, 102*ms, 9101*ms)
	if earliest, latest := r.Theirs(101 * ms); earliest > 9101*ms || latest < 9101*ms || latest-earliest > 3*ms {
		t.Errorf("after a jump to 9101 ms their clock is in [%d, %d]", earliest, latest)
	}
}
