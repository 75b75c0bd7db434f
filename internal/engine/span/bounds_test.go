package span_test

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
)

// With no probe, or with every probe that could matter, the bounds do not depend on how the accuracy is dealt.
func TestSplitSiteHasTheBoundsOfAWholeOne(t *testing.T) {
	bounds := func(r *api.Reply) []float64 {
		all := []float64{r.Low, r.High, float64(r.Sensors)}
		for _, g := range r.Groups {
			all = append(all, g.Low, g.High, float64(g.Sensors))
		}
		return all
	}
	near := func(a, b float64) bool { return math.Abs(a-b) <= 1e-10 }
	sameName := func(a, b api.Group) bool { return a.Value == b.Value }
	for seed, aggregate := range aggregates {
		for _, text := range []string{fmt.Sprintf(aggregate, "load"), fmt.Sprintf(aggregate, "load") + " by (zone)"} {
			whole, split := newSite(uint64(seed), 0), newSite(uint64(seed), 4)
			for _, width := range []float64{1e9, 0} {
				whole.pass(split.now.Sub(whole.now))
				for whole.untilBoundary(20*time.Millisecond) < 50*time.Millisecond {
					whole.pass(30 * time.Millisecond)
				}
				split.pass(whole.now.Sub(split.now))
				r := api.Request{Query: text, Accuracy: api.Within(width), DeadlineMs: 1000}
				want, got := whole.await(t, whole.ask(1, r, 0)), split.await(t, split.ask(1, r, 0))
				if got.Status != api.Answer || !slices.EqualFunc(bounds(got), bounds(want), near) || !slices.EqualFunc(got.Groups, want.Groups, sameName) {
					t.Errorf("%s within %v: split %s %v, whole %v", text, width, got.Status, bounds(got), bounds(want))
				}
			}
		}
	}
}
