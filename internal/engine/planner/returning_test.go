package planner

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/wire"
)

// afterFault has four meters in trouble before fifty sound ones, which must all be probed to make up for one.
// The trouble ends at 9.5 s, and so many of the last three show that at once.
func afterFault(t *testing.T, first, others meter, back int32) *bench {
	b := newBench(t, append([]meter{first, others, others, others}, slices.Repeat([]meter{within(0.5)}, 50)...)...)
	for i := range int32(4) {
		b.after(7200*ms, func() { b.vouch(i) })
	}
	b.runUntil(9500 * ms)
	for i := range int32(4) {
		m := &b.meters[i]
		if m.cutAt, m.actual = 0, m.trip; i >= 4-back {
			b.hear(i, wire.Frame{Health: []wire.Health{{Lag: m.trip / 2}}})
		}
		if i > 0 {
			b.hear(i, b.report(i, 9, 9, false))
		}
	}
	return b
}

func TestBlockerIsProbedOnceOthersWithItsTroubleAreBack(t *testing.T) {
	cut, slowed := within(1).cut(6), within(1)
	slowed.actual = 3 * time.Second
	for name, c := range map[string]struct {
		first, others meter
		back          int32
		probes        int
	}{
		"cut":             {cut, cut, 3, 1},
		"slowed":          {slowed, slowed, 3, 1},
		"too few":         {cut, cut, 2, 50},
		"cut long before": {within(1).cut(2), cut, 3, 50},
		"another kind":    {cut, slowed, 3, 50},
	} {
		b := afterFault(t, c.first, c.others, c.back)
		if b.send(9510*ms, request("sum(load)", 100.5, 300)); b.await().Status != api.Answer || len(b.probed) != c.probes {
			t.Errorf("%s: got %+v after probes of %v", name, b.replies[0], b.probed)
		}
	}
}

func TestOthersStillMakeUpForABlockerThatHasNotComeBack(t *testing.T) {
	b := afterFault(t, within(1).cut(6), within(1).cut(6), 3)
	b.meters[0].cutAt = 6
	if b.send(9510*ms, request("sum(load)", 100.5, 300)); b.await().Status != api.Answer || len(b.probed) != 51 {
		t.Errorf("got %+v after probes of %v", b.replies[0], b.probed)
	}
}
