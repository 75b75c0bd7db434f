package planner

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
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

func TestSmallBudgetShapesNoPromises(t *testing.T) {
	for _, text := range []string{"max(load)", "count(load > 50)", "sum(load) by (id)"} {
		for budget, want := range map[float64]bool{1.5: false, 3: true} {
			b := newBench(t, within(10), within(10), within(10))
			b.runUntil(2500 * ms)
			b.noted = nil
			b.Ask(b.now, 0, Ask{Request: request(text, 0, 500), Left: 450 * ms, Client: "script", Budget: budget}, clock.Never)
			if b.await(); len(b.noted) > 0 != want {
				t.Errorf("%s with a budget of %v noted %+v", text, budget, b.noted)
			}
		}
	}
}
