package planner

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/evidence"
)

func TestPolicyHearsWhatABlockerLeavesOnlyIfTheOthersAreOftenProbedForIt(t *testing.T) {
	for gap, want := range map[time.Duration]bool{2 * time.Second: true, 10 * time.Second: false} {
		b, r := newBench(t, within(1).cut(2), within(10), within(2)), request("sum(load)", 110, 200)
		squeezed := func(a evidence.Asked) bool { return a.Deadline != 0 && a.Width <= 10 }
		if b.expect(3600*ms, r, api.Answer, 1); slices.ContainsFunc(b.noted, squeezed) {
			t.Errorf("the first round noted %+v", b.noted)
		}
		b.send(3600*ms+gap, r)
		if b.await(); !slices.Contains(b.probed, 1) || slices.ContainsFunc(b.noted, squeezed) != want {
			t.Errorf("after %v it probed %v and noted %+v", gap, b.probed, b.noted)
		}
	}
}
