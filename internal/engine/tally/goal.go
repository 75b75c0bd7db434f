package tally

import (
	"math"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// All widths here are of joined terms, so an average counts as its sum and a max as a min.

// Goal is what one query asks of a total. Its Question may differ from the arithmetic's in its decision.
type Goal struct {
	Question *query.Question
	Accuracy api.Accuracy
}

// In is the goal for one set, whose decision may have its own limit. The methods that are not told a set need that.
func (g Goal) In(set int) Goal { return Goal{g.Question.In(set), g.Accuracy} }

// MetBy reports whether an interval answers the query.
func (g Goal) MetBy(v interval.Interval) bool { return g.Question.Settles(v, g.Accuracy) }

// Target is the width that the sensors which do not block must be brought to, or +Inf if it needs no probe.
// With more than one batch of probes to come it may be hopeful, where the width needed depends on the result.
func (g Goal) Target(a Arithmetic, t *Total, batches int) float64 {
	if a.Ranked {
		return g.rankTarget(t)
	}
	joined := a.Join(t.Expected, t.Blocked)
	expected := a.Result(joined, t.sizeForPlans(), t.Sensors)
	if g.MetBy(expected) || t.Blockers-t.Spent == int32(t.Sensors) {
		return math.Inf(1)
	}
	if g.Question.Decision != nil {
		return g.decisionTarget(a, t, expected, batches)
	}
	allowed, rounding := g.Allowed(a, t, batches), 0.0
	if a.Extreme {
		rounding = 1e-15 * max(expected.Hi, -expected.Lo)
	} else if a.Question.Aggregate != query.Count && joined.Width() < Unbounded {
		rounding = 4 * max(0, expected.Width()*t.scale(a)-joined.Width())
	}
	if g.growsToFit(a, t, allowed+rounding) && (batches == 1 || t.Expected.Width() <= allowed) {
		return 0
	}
	// Blockers that take up exactly the accuracy leave room for an answer, from exact readings of the rest.
	return max(0, t.Room(a, allowed+rounding)-2*rounding)
}

// Allowed is the width that the query's accuracy gives all the sensors together. It is as hopeful as Target.
func (g Goal) Allowed(a Arithmetic, t *Total, batches int) float64 {
	expected := t.ExpectedBounds(a)
	allowed := g.Accuracy.Allows(expected.Lo, expected.Hi)
	if batches > 1 {
		allowed = max(allowed, g.Accuracy.Allows(expected.Mid(), expected.Mid())/2)
	}
	return allowed * t.scale(a)
}

// growsToFit reports whether a percentage is too small for the blockers, but may not be once the rest are exact.
func (g Goal) growsToFit(a Arithmetic, t *Total, allowed float64) bool {
	if !g.Accuracy.Percent || t.Blockers == t.Spent {
		return false
	}
	taken := t.Blocked.Width() - t.Straddled.Width()
	if a.Extreme {
		taken = t.Expected.Lo - t.Blocked.Lo
	}
	return taken > allowed && (g.MetBy(t.boundsAt(a, t.Expected.Lo)) || g.MetBy(t.boundsAt(a, t.Expected.Hi)))
}

// Room is how much of the allowed width is left for the sensors that do not block.
// They make up for the blockers if that may give an answer, unless a planner finds it not worth the cost. Without one, they must still be tight for the refusal.
func (t *Tally) Room(a Arithmetic, allowed float64) float64 {
	if a.Extreme {
		// A sensor that may be within the accuracy of the lowest blocker could yet give an answer.
		if enough := t.Blocked.Lo + allowed; t.Blockers > t.Spent && t.Expected.Lo <= enough && enough < min(t.Expected.Hi, t.Blocked.Hi) {
			return min(allowed, math.Nextafter(t.Expected.Hi-enough, 0))
		}
		return allowed
	}
	taken := t.Blocked.Width() - t.Straddled.Width()
	if taken > allowed {
		taken -= t.Hoped // Those that are heard after all bring their bands, when it may be too late to make room.
	}
	if taken <= allowed {
		return allowed - max(0, taken)
	}
	return allowed
}

func (g Goal) decisionTarget(a Arithmetic, t *Total, expected interval.Interval, batches int) float64 {
	d, moved := g.Question.Decision, t.onceMoved(a)
	undecidedAt := func(v float64) bool { return d.Decide(moved.boundsAt(a, v)) == api.Unknown }
	switch {
	case moved.Blockers > 0 && undecidedAt(moved.Expected.Lo) && undecidedAt(moved.Expected.Hi):
		// Whatever the others read, the blockers keep it open. The refusal's reachable part has the spent ones only if the round can move.
		return min(g.reachableTarget(a, t, batches), g.reachableTarget(a, &moved, batches))
	case a.Extreme:
		// Every sensor that may be beyond the limit, or on it.
		limit := a.Mirror(interval.Point(d.Limit)).Lo
		if t.Blockers == int32(t.Sensors) {
			t = &moved // No other sensor gives it a ceiling.
		}
		return max(0, (t.Expected.Hi-limit)*(1-1e-9)-1e-12*math.Abs(limit))
	case batches > 1:
		width := min(math.Abs(expected.Mid()-d.Limit)*t.scale(a), t.Expected.Width()/2)
		if a.Question.Aggregate == query.Count {
			return math.Floor(width)
		}
		return width
	default:
		return 0
	}
}

// decisionShare of the distance to its limit is the width that a decision asks promises for.
// An interval is decided while half its width is under that distance, but the truth moves within it.
const decisionShare = 1.2

// Wanted is the width of joined terms that the query is likely to need.
func (g Goal) Wanted(a Arithmetic, t *Total) float64 {
	if a.Ranked {
		return g.rankWanted(t)
	}
	joined := t.Expected
	if !a.Extreme || t.Blockers == int32(t.Sensors) {
		joined = a.Join(joined, t.Blocked)
	}
	likely := joined.Mid()
	if a.Extreme {
		likely = joined.Hi
	}
	likely = a.Mirror(interval.Point(likely)).Lo / t.scale(a)
	width := g.Accuracy.Allows(likely, likely)
	if d := g.Question.Decision; d != nil {
		width = decisionShare * math.Abs(likely-d.Limit)
		if a.Extreme {
			width /= 2
		}
	}
	return width * t.scale(a)
}

// NeedsDecimals reports whether a set's sum, which has these bounds, must be worked out without rounding.
func (g Goal) NeedsDecimals(set int, t *Total, bounds interval.Interval) bool {
	return g.Question.In(set).NeedsDecimals(bounds, t.Magnitude, t.Sensors, g.Accuracy) || g.Question.Swamped(set, t.Magnitude, t.Sensors)
}

// Bounds is a set's interval as the query would be told it. decimals may be nil.
func (g Goal) Bounds(a Arithmetic, set int, t *Total, decimals *query.DecimalSum) interval.Interval {
	if a.Ranked {
		return a.Mirror(g.In(set).ranked(t.Order, known))
	}
	proven := t.Bounds(a)
	if decimals != nil && g.NeedsDecimals(set, t, proven) {
		// The decimals were read later, when the doubt about the instant may have grown.
		return proven.Meet(decimals.Result(g.Question.Aggregate, g.Question.In(set).Decision))
	}
	return proven
}

// Hopeful reports whether the width that is needed depends on what the probes read, so that each batch should wait for the last.
func (g Goal) Hopeful() bool { return g.Accuracy.Percent || g.Question.Decision != nil }

// MaxBatches bounds a round's batches of probes, since a long deadline is no reason to wait.
const MaxBatches = 3

// Batches is how many more there is time for, when each takes so long and some have been sent.
func Batches(left, each time.Duration, sent int) int {
	return max(1, min(int(left/each)-1, MaxBatches-sent))
}

// VerdictByLimits reports whether the physical limits alone would give a set its verdict.
func (g Goal) VerdictByLimits(set int) bool {
	return g.Question.Decision != nil && g.In(set).MetBy(g.Question.Limits[set])
}
