package planner

import (
	"slices"
	"testing"

	"halden.example/bracket/api"
)

// The first meter's signal is late about one time in seven, and all the others would have to make up for it.
func TestSmallRiskIsCoveredAtAHighPriceOnlyIfTheAnswerMayBeOwed(t *testing.T) {
	for name, c := range map[string]struct {
		beside meter
		probed bool
	}{"owed": {within(0), true}, "beside another that is far too slow": {within(0).away(1200 * ms), false}} {
		meters := append([]meter{within(1).away(1200 * ms), c.beside}, slices.Repeat([]meter{within(0.5).away(300 * ms)}, 100)...)
		b := newBench(t, meters...)
		b.meters[1].actual = 20 * ms // Its signal happens to be in time.
		if b.send(2400*ms, request("sum(load)", 110, 500)); b.await().Status != api.Answer || (len(b.probed) > 0) != c.probed {
			t.Errorf("%s: got %s after %d probes", name, b.replies[0].Status, len(b.probed))
		}
	}
}

// Three meters have missed their signals, and twenty more are about to. The others are too slow to wait for that news.
func TestNoRoomIsBoughtWhileAFaultIsLikelyToSpreadPastIt(t *testing.T) {
	b := newBench(t, append(slices.Repeat([]meter{within(0.5).cut(2)}, 23), slices.Repeat([]meter{within(0.5).away(130 * ms)}, 100)...)...)
	for i := 3; i < 23; i++ {
		b.meters[i].actual = 120 * ms // Their stations vouch later.
	}
	if b.send(2052*ms, request("sum(load)", 330, 200)); b.await().Status != api.Refusal || len(b.probed) > 23 {
		t.Errorf("got %s after %d probes", b.replies[0].Status, len(b.probed))
	}
}

func TestMissedSignalDoesNotHurryProbesThatCanWaitForIt(t *testing.T) {
	b := besideFifty(t, within(1), 60*ms)
	b.meters[0].actual = 500 * ms
	b.runUntil(2100 * ms)
	b.vouch(0)
	b.expect(2110*ms, request("sum(load)", 100.5, 500), api.Answer)
}
