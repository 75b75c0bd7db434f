package planner

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
)

// besideFifty has fifty meters after the given one. All must be probed to make up for its limits within 100.5.
func besideFifty(t *testing.T, late meter, trip time.Duration) *bench {
	return newBench(t, append([]meter{late}, slices.Repeat([]meter{within(0.5).away(trip)}, 50)...)...)
}

func TestOthersMakeUpForASlowSignalOnlyIfItIsLikelyToBeLate(t *testing.T) {
	// The signal of the sample at 2 s takes 400 ms, and the others are too slow for any waiting.
	for at, probes := range map[time.Duration]int{2060 * ms: 50, 2390 * ms: 0} {
		b := besideFifty(t, within(1).away(800*ms), 300*ms)
		if b.send(at, request("sum(load)", 100.5, 550)); b.await().Status != api.Answer || len(b.probed) != probes {
			t.Errorf("at %v got %+v after %d probes", at, b.replies[0], len(b.probed))
		}
	}
}

func TestOthersWaitForASlowSignalWhileThatIsSafe(t *testing.T) {
	for name, c := range map[string]struct {
		actual, others time.Duration
		hurry          bool
		probes         int
	}{
		"heard in the wait": {actual: 600 * ms, others: 20 * ms},
		"not heard":         {actual: 1800 * ms, others: 20 * ms, probes: 50},
		"hurried":           {actual: 600 * ms, others: 20 * ms, hurry: true, probes: 50},
		"others are slow":   {actual: 600 * ms, others: 200 * ms, probes: 50},
	} {
		slowed := within(1)
		slowed.actual = 1200 * ms // That is what its station has told.
		b, r := besideFifty(t, slowed, c.others), request("sum(load)", 100.5, 500)
		b.meters[0].actual, r.Hurry = c.actual, c.hurry
		if b.send(2110*ms, r); b.await().Status != api.Answer || len(b.probed) != c.probes {
			t.Errorf("%s: got %+v after %d probes", name, b.replies[0], len(b.probed))
		}
	}
}

// The limits of the two slow meters exceed the accuracy, so a refusal would be excused. But only one of them is late.
func TestLikelyAnswerIsBoughtAtAnyCostAlthoughNoneIsOwed(t *testing.T) {
	b := newBench(t, append(slices.Repeat([]meter{within(5).away(130 * ms)}, 4), within(0).away(300*ms), within(0).away(1200*ms))...)
	b.expect(2160*ms, request("sum(load)", 101, 200), api.Answer, 0, 1, 2, 3)
}

func TestServerThatHasHeardOfNoOrderGivesAStationItsPatience(t *testing.T) {
	b := newBench(t, within(1).away(120*ms), within(10))
	b.runUntil(2001 * ms)
	link := &b.store.Station(0).Link
	link.Every, link.Patience = 0, 0
	b.deaf = true // It is waiting for the signal.
	b.expect(2005*ms, request("sum(load)", 110, 200), api.Answer)
}

func TestOnlyTheSlowProbesLeaveBeforeALateSignalHasHadItsChance(t *testing.T) {
	for actual, probes := range map[time.Duration]int{600 * ms: 3, 1800 * ms: 50} {
		meters := append([]meter{within(1)}, slices.Repeat([]meter{within(0.5).away(20 * ms)}, 47)...)
		meters[0].actual = 1200 * ms // That is what its station has told.
		b := newBench(t, append(meters, slices.Repeat([]meter{within(0.5).away(200 * ms)}, 3)...)...)
		b.meters[0].actual = actual
		if b.send(2110*ms, request("sum(load)", 100.5, 500)); b.await().Status != api.Answer || len(b.probed) != probes {
			t.Errorf("with a round trip of %v, got %+v after %d probes", actual, b.replies[0], len(b.probed))
		}
	}
}

// Each of the others' probes is late about once in a hundred. Beside a slow signal, the plan can do without several.
func TestProbesThatMakeUpAreCopiedOnlyIfALateOneWouldLoseTheAnswer(t *testing.T) {
	for accuracy, copied := range map[float64]bool{100.01: true, 110: false} {
		b := besideFifty(t, within(1).away(1600*ms), 290*ms)
		if b.send(2160*ms, request("sum(load)", accuracy, 500)); b.await().Status != api.Answer || (b.copies > 0) != copied {
			t.Errorf("within %g, got %+v after %d probes and %d copies", accuracy, b.replies[0], len(b.probed), b.copies)
		}
	}
}

// The first meter has just missed its signal, which might be the start of a wider fault. Its link has only slowed.
func TestLongDeadlineWaitsForAMissedSignalBeforeSlowProbesLeave(t *testing.T) {
	b := besideFifty(t, within(1), 300*ms)
	b.meters[0].actual = 1600 * ms
	b.runUntil(2200 * ms)
	b.vouch(0)
	b.expect(2210*ms, request("sum(load)", 100.5, 4000), api.Answer)
}

// A tally hopes for a silent sensor while its station is being asked, and is not read again the moment that the reply comes.
func TestNoRoomIsBoughtForABlockerThatHasJustBeenGivenUp(t *testing.T) {
	b := newBench(t, append([]meter{within(1).cut(2), within(1).cut(2), within(0).away(1600 * ms)}, slices.Repeat([]meter{within(0.5)}, 50)...)...)
	b.after(7100*ms, func() { b.vouch(0); b.vouch(1) })
	b.send(9200*ms, request("sum(load)", 100.5, 1000))
	b.runUntil(9210 * ms)
	r := b.rounds[0]
	g := &r.groups[0]
	g.total.Hoped += 100
	if e := b.tightener.chooser.weigh(b.now, r, g, 1); e.target < g.total.Expected.Width() {
		t.Errorf("the others are to be brought from %g to %g", g.total.Expected.Width(), e.target)
	}
}

func TestOthersMakeUpForSensorsNearABoundaryOnlyIfThoseFit(t *testing.T) {
	b := newBench(t, within(10).away(300*ms), within(10))
	b.send(2500*ms, request("sum(load)", 10, 1000))
	b.runUntil(2510 * ms)
	r := b.rounds[0]
	for straddled, want := range map[float64]float64{4: 6, 10: 0, 11: 10} {
		r.groups[0].total.Straddled.Hi = straddled
		if got := r.groups[0].unstraddled(r, 10); got != want {
			t.Errorf("beside a width of %g, the others are left %g", straddled, got)
		}
	}
}

// Sixteen late blockers make as many outcomes, and each needs another number of the others' probes.
func TestWeighingManyOutcomesPassesOverTheCandidatesOnlyAFewTimes(t *testing.T) {
	var meters []meter
	for i := range 16 {
		late := within(1).away(time.Duration(700+20*i) * ms)
		late.rate = 8
		meters = append(meters, late)
	}
	for i := range 200 {
		meters = append(meters, within(0.3+float64(i*37%100)/200).costing(float64(1+i%3)))
	}
	b := newBench(t, meters...)
	b.send(2160*ms, request("sum(load)", 250, 300))
	before := b.Spent()
	if b.await(); b.Spent()-before > 280*len(meters) {
		t.Errorf("it took %d units of work for each sensor", (b.Spent()-before)/len(meters))
	}
}
