package tally

import (
	"math"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/query"
)

// reachable is what is left of one set without the sensors that held it up.
type reachable struct {
	set, sensors int
	total        Total
	// decimals may be nil.
	decimals *query.DecimalSum
}

func (t *Total) heldUp() int { return int(t.Blockers + t.AwaitedSensors) }

func (b *Blame) addReachable(set int, t *Total, decimals *query.DecimalSum, leftOut int) {
	if 0 < leftOut && leftOut < t.Sensors {
		b.reachable = append(b.reachable, reachable{set, t.Sensors - leftOut, *t, decimals})
	}
}

// Incomplete is for a blame that has room, but lacks some blockers of the set that was last added. Nobody could tell which sensors
// a reachable part was of.
func (b *Blame) Incomplete(set int) {
	if last := len(b.reachable) - 1; last >= 0 && b.reachable[last].set == set {
		b.reachable = b.reachable[:last]
	}
}

// ReachableNeedsDecimals is NeedsDecimals for the sensors that do not block. Since that takes a pass over them, it waits until none is awaited.
func (g Goal) ReachableNeedsDecimals(a Arithmetic, t *Total) bool {
	sensors := t.Sensors - t.heldUp()
	if a.Extreme || t.Blockers == t.Spent || t.AwaitedSensors > 0 || sensors == 0 {
		return false
	}
	return g.Question.NeedsDecimals(g.Question.Trim(a.Result(t.Proven, t.Magnitude, sensors), g.Accuracy), t.Magnitude, sensors, g.Accuracy)
}

// MetWhereReachable reports whether the sensors that hold nothing up meet the goal by themselves.
func (g Goal) MetWhereReachable(t *Total) bool {
	told := g.tell(&reachable{sensors: t.Sensors - t.heldUp(), total: *t})
	return told != nil && told.Verdict != api.Unknown
}

// tell is nil if time ran out before even these sensors were tight.
func (g Goal) tell(part *reachable) *api.Reachable {
	a, t := ArithmeticOf(g.Question), &part.total
	if t.heldUp() == t.Sensors {
		return nil
	}
	bounds := a.Result(t.Proven, t.Magnitude, part.sensors)
	if a.Ranked {
		bounds = a.Mirror(g.ranked(t.Order, 1<<Settled))
	} else if part.decimals != nil && g.ReachableNeedsDecimals(a, t) {
		bounds = bounds.Meet(part.decimals.Result(g.Question.Aggregate, g.Question.Decision))
	}
	bounds = g.outward(g.Question.Trim(bounds, g.Accuracy))
	told := &api.Reachable{Sensors: part.sensors, Low: bounds.Lo, High: bounds.Hi}
	if d := g.Question.Decision; d != nil {
		told.Verdict = d.Decide(bounds)
	} else if !g.MetBy(bounds) {
		return nil
	}
	return g.withList(told, t)
}

// reachableTarget is Target for a decision that its blockers keep open. Once none of those may yet be heard, the others get a verdict of their own.
func (g Goal) reachableTarget(a Arithmetic, t *Total, batches int) float64 {
	if t.Hoped > 0 {
		return math.Inf(1)
	}
	others := *t
	others.Sensors, others.Blocked, others.Straddled, others.Blockers, others.Spent = t.Sensors-int(t.Blockers), a.None(), a.None(), 0, 0
	return g.Target(a, &others, batches)
}
