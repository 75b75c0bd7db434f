package tally

import (
	"math"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// Total is the tally of every sensor in a set, or in one partition's share of it.
type Total struct {
	Tally
	// Sensors is how many there are. An average is divided by it, and it bounds the roundings in a sum.
	Sensors int
	// Order is nil unless the question ranks. The intervals of the tally are then only those of the lowest term.
	Order *Order
}

// Join adds the total of other sensors, for the same question and instant.
func (t *Total) Join(a Arithmetic, u *Total) {
	a.Add(&t.Tally, &u.Tally)
	t.Sensors, t.Order = t.Sensors+u.Sensors, t.Order.join(u.Order)
}

// Known joins all that the evidence proves.
func (t *Total) Known(a Arithmetic) interval.Interval {
	if a.Ranked {
		return Goal{Question: a.Question}.ranked(t.Order, known)
	}
	return t.Tally.Known(a)
}

// Ceiling is for a question that compares its terms. Those that begin at or above it cannot matter.
func (t *Total) Ceiling(a Arithmetic) float64 {
	switch {
	case a.Question.Aggregate.Lists():
		return t.Order.ends(0, 1<<Settled).At(a.Question.Rank.K - 1)
	case a.Ranked:
		return math.Inf(1)
	}
	return t.Proven.Hi
}

// SpentWidth is the width that only another instant can remove. Some sensor must be spent.
func (t *Total) SpentWidth(a Arithmetic) float64 {
	if a.Ranked {
		return Goal{Question: a.Question}.spentWidth(t.Order)
	}
	return t.Tally.SpentWidth(a)
}

// Looser reports whether more width is expected than of an earlier total.
func (t *Total) Looser(a Arithmetic, earlier *Total) bool {
	if g := (Goal{Question: a.Question}); a.Ranked {
		return g.looseness(t.Order, expected).Width() > g.looseness(earlier.Order, expected).Width()
	}
	return t.Expected.Width() > earlier.Expected.Width()
}

// Bounds is the interval that the evidence proves.
func (t *Total) Bounds(a Arithmetic) interval.Interval {
	return a.Result(t.Known(a), t.Magnitude, t.Sensors)
}

// ExpectedBounds is about what Bounds will be once the evidence on its way has come. It proves nothing.
func (t *Total) ExpectedBounds(a Arithmetic) interval.Interval {
	if a.Ranked {
		return a.Mirror(Goal{Question: a.Question}.ranked(t.Order, expected))
	}
	return a.Result(a.Join(t.Expected, t.Blocked), t.sizeForPlans(), t.Sensors)
}

// onceMoved counts the spent sensors among those that do not block, as they may be at another instant.
// The blockers of a min cannot be told apart, so they keep the spent ones' terms as well.
func (t *Total) onceMoved(a Arithmetic) Total {
	moved := *t
	if t.Spent == 0 {
		return moved
	}
	if moved.Expected = a.Join(t.Expected, t.Straddled); !a.Extreme {
		moved.Blocked = interval.Interval{Lo: t.Blocked.Lo - t.Straddled.Lo, Hi: t.Blocked.Hi - t.Straddled.Hi}
	}
	moved.Straddled, moved.Blockers, moved.Spent = a.None(), t.Blockers-t.Spent, 0
	return moved
}

// InstantBlocks reports whether a round should try a later instant, since its spent sensors leave no room for the narrowest target of its queries.
// gathered says that this instant can get no tighter.
func (t *Total) InstantBlocks(a Arithmetic, target float64, gathered bool) bool {
	if t.Spent == 0 {
		return false
	}
	spent := t.SpentWidth(a)
	// A rank's widths are guesses, and the reads that it has paid for may count only later.
	return spent > target || gathered && (t.Spent == t.Blockers || a.Ranked && !a.Question.Periodic && spent > 0)
}

// boundsAt is what Bounds will be if the sensors that do not block come to exactly v.
func (t *Total) boundsAt(a Arithmetic, v float64) interval.Interval {
	return a.Result(a.Join(interval.Point(v), t.Blocked), t.sizeForPlans(), t.Sensors)
}

// scale turns a width of the result into one of joined terms.
func (t *Total) scale(a Arithmetic) float64 {
	if a.Question.Aggregate == query.Avg {
		return float64(t.Sensors)
	}
	return 1
}

// BoundsWithin is about what Bounds will be once the sensors that do not block have been brought to a width. It proves nothing.
func (t *Total) BoundsWithin(a Arithmetic, width float64) interval.Interval {
	expected := t.Expected
	if excess := expected.Width() - width; excess > 0 && a.Extreme {
		expected.Lo += excess
	} else if excess > 0 {
		expected = interval.Interval{Lo: expected.Lo + excess/2, Hi: expected.Hi - excess/2}
	}
	return a.Result(a.Join(expected, t.Blocked), t.sizeForPlans(), t.Sensors)
}

// Unstraddled is what the sensors near a boundary leave of a target for probes to reach.
func (t *Total) Unstraddled(a Arithmetic, target float64) float64 {
	if a.Extreme {
		return target
	}
	return max(0, target-t.Straddled.Width())
}

// Unbounded is less than the size of a term with an open limit, however that is scaled.
const Unbounded = 1e29

// sizeForPlans leaves out the rounding of terms with open limits. That would swamp every plan, and ends once they are read.
func (t *Total) sizeForPlans() float64 {
	if t.Magnitude > Unbounded {
		return 0
	}
	return t.Magnitude
}
