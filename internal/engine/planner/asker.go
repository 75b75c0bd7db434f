package planner

import (
	"slices"

	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/interval"
)

// asker is what a waiter wants of its round. A client judges the tallies by its accuracy.
// A coordinator judges them elsewhere, so here it is never met, and wants what it has dealt.
type asker interface {
	// met reports whether the round answers it, and accepts whether a result for one set would.
	met(r *round) bool
	accepts(set int, result interval.Interval) bool
	// withholds reports whether a group must be refused until its unheard sensors have been tried.
	withholds(r *round, g *group) bool
	// target is the width that a group's sensors must be brought to, apart from those that block.
	target(a tally.Arithmetic, g *group, batches int) float64
	// wanted is the width that a group is likely to need.
	wanted(a tally.Arithmetic, g *group) float64
	needsDecimals(proven interval.Interval, g *group) bool
	needsReachableDecimals(a tally.Arithmetic, g *group) bool
	settledByLimits() bool
	decides() bool
	// shapesDemand counts each query once.
	shapesDemand(r *round) bool
	// mayWait reports whether it may wait in order to save cost.
	mayWait() bool
}

// client is the asker of a query that is answered here.
type client struct{ w *waiter }

func (c client) met(r *round) bool {
	for i := range r.groups {
		if !c.w.result(r, &r.groups[i]).Meets(c.w.goal(), r.lane.Arithmetic, i) {
			return false
		}
	}
	return true
}

func (c client) accepts(set int, result interval.Interval) bool {
	return c.w.goal().In(set).MetBy(result)
}

func (c client) withholds(r *round, g *group) bool {
	a, unheard := r.lane.Arithmetic, r.unheardIn(g)
	return unheard.Sensors > 0 && c.w.goal().RestsOn(a, g.index, &g.total, c.w.bounds(a, g), unheard)
}

func (c client) target(a tally.Arithmetic, g *group, batches int) float64 {
	return c.w.goal().In(g.index).Target(a, &g.total, batches)
}

func (c client) wanted(a tally.Arithmetic, g *group) float64 {
	return c.w.goal().In(g.index).Wanted(a, &g.total)
}

func (c client) needsDecimals(proven interval.Interval, g *group) bool {
	return c.w.goal().NeedsDecimals(g.index, &g.total, proven)
}

func (c client) needsReachableDecimals(a tally.Arithmetic, g *group) bool {
	return c.w.goal().In(g.index).ReachableNeedsDecimals(a, &g.total)
}

func (c client) settledByLimits() bool { return c.w.question.SettledByLimits(c.w.Request.Accuracy) }

func (c client) decides() bool { return c.w.question.Decision != nil }

func (c client) shapesDemand(r *round) bool {
	return c.w.rounds == 0 && c.w.tellsDemand() && c.w.account.MayShape(r.instant.At, c.w.question.Key, r.lane.streamingCost)
}

// mayWait is false for a second try.
func (c client) mayWait() bool { return !c.w.Request.Hurry && c.w.Request.SpentMs == 0 }

// coordinator is the asker of a round that another has opened.
type coordinator struct{ d *dealt }

func (coordinator) met(*round) bool { return false }

func (c coordinator) accepts(_ int, result interval.Interval) bool { return c.d.open.MetBy(result) }

func (coordinator) withholds(*round, *group) bool { return false }

func (c coordinator) target(_ tally.Arithmetic, g *group, _ int) float64 { return c.d.target(g).Width }

func (c coordinator) wanted(_ tally.Arithmetic, g *group) float64 {
	if c.d.wanted == nil {
		return c.d.target(g).Width
	}
	return c.d.wanted[g.index]
}

func (c coordinator) needsDecimals(_ interval.Interval, g *group) bool { return c.d.target(g).Decimals }

func (c coordinator) needsReachableDecimals(_ tally.Arithmetic, g *group) bool {
	return c.d.target(g).Decimals
}

func (c coordinator) settledByLimits() bool { return c.d.open.SettledByLimits }

func (c coordinator) decides() bool {
	return c.d.open.Decides || slices.Contains(c.d.open.VerdictByLimits, true)
}

// shapesDemand leaves the counting, and the caller's budget, to the coordinator.
func (c coordinator) shapesDemand(*round) bool { return c.d.wanted != nil }

// mayWait is false, since its later targets need the time.
func (coordinator) mayWait() bool { return false }
