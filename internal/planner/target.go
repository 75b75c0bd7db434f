package planner

import (
	"math"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// All widths here are of joined terms, so an average counts as its sum and a max as a min.

// scale turns a width of the result into one of joined terms.
func (a arithmetic) scale(g *group) float64 {
	if a.question.Aggregate == query.Avg {
		return float64(len(g.members))
	}
	return 1
}

// target is the width that the sensors which do not block must be brought to for w, or +Inf if it needs no probe.
// With more than one batch of probes to come it may be hopeful, where the width needed depends on the result.
func (w *waiter) target(a arithmetic, g *group, batches int) float64 {
	t := &g.total
	joined := a.join(t.expected, t.blocked)
	expected := a.result(joined, t.magnitude, len(g.members))
	if w.meets(expected) || t.blockers-t.spent == int32(len(g.members)) {
		return math.Inf(1)
	}
	if w.question.Decision != nil {
		return w.decisionTarget(a, g, expected, batches)
	}
	allowed := w.Request.Accuracy.Allows(expected.Lo, expected.Hi)
	if batches > 1 {
		allowed = max(allowed, w.Request.Accuracy.Allows(expected.Mid(), expected.Mid())/2)
	}
	allowed *= a.scale(g)
	rounding := 0.0
	if a.extreme {
		rounding = 1e-15 * max(expected.Hi, -expected.Lo)
	} else if a.question.Aggregate != query.Count {
		rounding = 4 * max(0, expected.Width()*a.scale(g)-joined.Width())
	}
	if w.growsToFit(a, g, allowed+rounding) && (batches == 1 || t.expected.Width() <= allowed) {
		return 0
	}
	// Blockers that take up exactly the accuracy leave room for an answer, from exact readings of the rest.
	return max(0, g.total.room(a, allowed+rounding)-2*rounding)
}

// growsToFit reports whether a percentage is too small for the blockers, but may not be once the rest are exact.
func (w *waiter) growsToFit(a arithmetic, g *group, allowed float64) bool {
	t := &g.total
	if !w.Request.Accuracy.Percent || t.blockers == t.spent {
		return false
	}
	taken := t.blocked.Width() - t.straddled.Width()
	if a.extreme {
		taken = t.expected.Lo - t.blocked.Lo
	}
	return taken > allowed && (w.meets(g.resultAt(a, t.expected.Lo)) || w.meets(g.resultAt(a, t.expected.Hi)))
}

// resultAt is the group's interval if the sensors that do not block come to exactly v.
func (g *group) resultAt(a arithmetic, v float64) interval.Interval {
	return a.result(a.join(interval.Point(v), g.total.blocked), g.total.magnitude, len(g.members))
}

// room is how much of the allowed width is left for the sensors that do not block.
// They make up for the blockers whenever that may give an answer. Without one, they must still be tight for the refusal.
func (t *tally) room(a arithmetic, allowed float64) float64 {
	if a.extreme {
		// A sensor that may be within the accuracy of the lowest blocker could yet give an answer.
		if enough := t.blocked.Lo + allowed; t.blockers > t.spent && t.expected.Lo <= enough && enough < min(t.expected.Hi, t.blocked.Hi) {
			return min(allowed, math.Nextafter(t.expected.Hi-enough, 0))
		}
		return allowed
	}
	taken := t.blocked.Width() - t.straddled.Width()
	if taken > allowed {
		taken -= t.hoped // Those that are heard after all bring their bands, when it may be too late to make room.
	}
	if taken <= allowed {
		return allowed - max(0, taken)
	}
	return allowed
}

func (w *waiter) decisionTarget(a arithmetic, g *group, expected interval.Interval, batches int) float64 {
	t, d := &g.total, w.question.Decision
	undecidedAt := func(v float64) bool { return d.Decide(g.resultAt(a, v)) == api.Unknown }
	switch {
	case t.blockers > t.spent && undecidedAt(t.expected.Lo) && undecidedAt(t.expected.Hi):
		return math.Inf(1) // whatever the others read, the blockers keep it open
	case a.extreme:
		// Every sensor that may be beyond the limit, or on it.
		limit := a.mirror(interval.Point(d.Limit)).Lo
		return max(0, (t.expected.Hi-limit)*(1-1e-9)-1e-12*math.Abs(limit))
	case batches > 1:
		width := min(math.Abs(expected.Mid()-d.Limit)*a.scale(g), t.expected.Width()/2)
		if a.question.Aggregate == query.Count {
			return math.Floor(width)
		}
		return width
	default:
		return 0
	}
}

// strictest returns the waiter that needs the narrowest width, and that width.
func (r *round) strictest(g *group, batches int) (strictest *waiter, target float64) {
	target = math.Inf(1)
	for _, w := range r.waiters {
		if t := w.target(r.lane.arithmetic, g, batches); t < target && !w.overdrawn {
			strictest, target = w, t
		}
	}
	return strictest, target
}

// aim is the width that probes must bring the sensors that do not block to, and the waiter that needs it.
func (r *round) aim(g *group, batches int) (payer *waiter, target float64) {
	if payer, target = r.strictest(g, batches); !r.lane.extreme {
		target = max(0, target-g.total.straddled.Width())
	}
	return payer, target
}
