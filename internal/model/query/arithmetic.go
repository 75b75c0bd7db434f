package query

import (
	"math"
	"slices"
	"strconv"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/rank"
)

// TermOf is what a member known to lie in v contributes.
func (q *Question) TermOf(sensor int32, v interval.Interval) interval.Interval {
	switch {
	case q.Weights != nil:
		return q.Weights.Apply(sensor, v)
	case q.Thresholds != nil:
		return q.Thresholds.Term(sensor, v)
	}
	return q.Term(v)
}

// Term is TermOf for a question that treats all its sensors alike: for a count [0,0], [0,1] or [1,1], otherwise v.
func (q *Question) Term(v interval.Interval) interval.Interval {
	if q.Aggregate != Count {
		return v
	}
	return q.count(v)
}

func (q *Question) count(v interval.Interval) interval.Interval {
	term := q.Test.passes(v)
	if q.Under != nil {
		under := q.Under.passes(v)
		term = interval.Interval{Lo: max(term.Lo, under.Lo), Hi: max(term.Hi, under.Hi)}
	}
	return term
}

// Tests is a count's one or two.
func (q *Question) Tests() []Comparison {
	if q.Under == nil {
		return []Comparison{q.Test}
	}
	return []Comparison{q.Test, *q.Under}
}

func (c Comparison) passes(v interval.Interval) (term interval.Interval) {
	limit, inclusive := c.Limit, c.Operator&1 == 1
	if c.Operator >= Below {
		v.Lo, v.Hi, limit = -v.Hi, -v.Lo, -limit
	}
	if v.Lo > limit || inclusive && v.Lo == limit {
		term.Lo = 1
	}
	if v.Hi > limit || inclusive && v.Hi == limit {
		term.Hi = 1
	}
	return term
}

// Decide is Yes or No if every value in v agrees, and Unknown otherwise.
func (c Comparison) Decide(v interval.Interval) api.Verdict {
	switch lo, hi := c.Holds(v.Lo), c.Holds(v.Hi); {
	case lo != hi:
		return api.Unknown
	case lo:
		return api.Yes
	}
	return api.No
}

// Cut is the highest value on the low side of the comparison.
func (c Comparison) Cut() float64 {
	if c.Operator == AtLeast || c.Operator == Below {
		return math.Nextafter(c.Limit, math.Inf(-1))
	}
	return c.Limit
}

// Of is the question's aggregate of exact values, of which there must be at least one.
func (q *Question) Of(values []float64) float64 {
	if q.Aggregate == Spread {
		return q.exactly(Gap{Lo: slices.Min(values), Hi: slices.Max(values)})
	}
	if q.Aggregate.Ranks() {
		steps := rank.Of(slices.Clone(values))
		return q.rankOf(limitEnds{Ends: rank.Ends{Lows: steps, Highs: steps}}).Lo
	}
	sum := 0.0
	for _, v := range values {
		sum += q.Term(interval.Point(v)).Lo
	}
	return [...]float64{Count: sum, Sum: sum, Avg: sum / float64(len(values)), Min: slices.Min(values), Max: slices.Max(values)}[q.Aggregate]
}

func (c Comparison) String() string {
	return c.Operator.String() + " " + formatNumber(c.Limit)
}

func formatNumber(v float64) string { return strconv.FormatFloat(v, 'g', -1, 64) }

// Total turns raw, a plain float sum of n terms whose absolute values add up to at most magnitude, into an interval
// that holds the exact sum or average. Other aggregates involve no rounding and are returned as they are.
func Total(a Aggregate, raw interval.Interval, magnitude float64, n int) interval.Interval {
	if a != Sum && a != Avg || n <= 1 {
		return raw
	}
	slack := sumSlack(magnitude, n)
	sum := interval.Interval{Lo: raw.Lo - slack, Hi: raw.Hi + slack}
	if a == Avg {
		return divide(sum, n)
	}
	return sum
}

// productRoundings is how many more additions would err as much as weighting every term does.
const productRoundings = 2

func (q *Question) roundings(terms int) int {
	if q.Weights != nil || q.Scaling != "" {
		return terms + productRoundings
	}
	return terms
}

// Total is the function of that name, for terms that may have been weighted.
func (q *Question) Total(raw interval.Interval, magnitude float64, n int) interval.Interval {
	if q.Aggregate == Avg && q.roundings(n) != n {
		return divide(Total(Sum, raw, magnitude, q.roundings(n)), n)
	}
	return Total(q.Aggregate, raw, magnitude, q.roundings(n))
}

// sumSlack bounds the error of a plain sum. Each addition errs by at most 2^-53 of magnitude. Twice that also covers
// the gaps between floats and the decimals that they stand for, and the rounding of the bounds themselves.
func sumSlack(magnitude float64, n int) float64 {
	if magnitude > 0 {
		magnitude = max(magnitude, leastPrecise)
	}
	return float64(n+1) * 0x1p-52 * magnitude
}

// allowance is the share of a bound that it may give up, so that rounding does not turn an answer into a refusal.
// It is half of what promise 1 allows.
const allowance = 0.5e-12

// Settles reports whether an interval answers the question.
func (q *Question) Settles(v interval.Interval, accuracy api.Accuracy) bool {
	if q.Decision != nil {
		return q.Decision.Decide(v) != api.Unknown
	}
	return v.Width() <= accuracy.Allows(v.Lo, v.Hi)
}

// SettledByLimits reports whether the physical limits alone would answer the question for some set.
func (q *Question) SettledByLimits(accuracy api.Accuracy) bool {
	for set, limits := range q.Limits {
		if q.In(set).Settles(limits, accuracy) {
			return true
		}
	}
	return false
}

// Trim moves an interval's larger end in, if only rounding makes it wider than the accuracy.
// The truth may be on that very end, so this is for a reply that would otherwise be a refusal.
func (q *Question) Trim(v interval.Interval, accuracy api.Accuracy) interval.Interval {
	allowed := accuracy.Allows(v.Lo, v.Hi)
	switch excess := v.Width() - allowed; {
	case q.Decision != nil || q.Aggregate == Count || excess <= 0 || excess > allowance*max(v.Hi, -v.Lo):
		return v
	case v.Hi < -v.Lo:
		return Narrowed(v.Negate(), allowed).Negate()
	}
	return Narrowed(v, allowed)
}

// Narrowed lowers the upper end until the width, as a client computes it, is at most allowed.
func Narrowed(v interval.Interval, allowed float64) interval.Interval {
	for v.Hi = v.Lo + allowed; v.Width() > allowed; {
		v.Hi = math.Nextafter(v.Hi, v.Lo)
	}
	return v
}

// NeedsDecimals reports whether total, which came from Total, may fail to settle the question only for its rounding.
func (q *Question) NeedsDecimals(total interval.Interval, magnitude float64, n int, accuracy api.Accuracy) bool {
	if q.Aggregate != Sum && q.Aggregate != Avg || q.roundings(n) <= 1 || q.Settles(total, accuracy) {
		return false
	}
	// Each end is within this of the exact one.
	doubt := 2 * sumSlack(magnitude, q.roundings(n))
	if q.Aggregate == Avg {
		doubt /= float64(n)
	}
	if d := q.Decision; d != nil {
		return d.Limit-total.Lo <= doubt || total.Hi-d.Limit <= doubt
	}
	return q.Settles(q.Trim(interval.Interval{Lo: total.Lo + doubt, Hi: total.Hi - doubt}, accuracy), accuracy)
}

// swampedShare of the width of a sum's limits is more than its rounding ever takes, while its readings are within them.
const swampedShare = 1e-6

// Swamped reports whether a huge reading has made the rounding of a set's sum so coarse that it would loosen the other end.
func (q *Question) Swamped(set int, magnitude float64, n int) bool {
	slack, limits := sumSlack(magnitude, q.roundings(n)), q.Limits[set]
	if q.Aggregate == Avg {
		slack /= float64(n)
	}
	return (q.Aggregate == Sum || q.Aggregate == Avg) && n > 1 && slack > swampedShare*max(limits.Width(), limits.Hi, -limits.Lo)
}

// divide rounds outward, but only where the quotient is inexact.
func divide(sum interval.Interval, n int) interval.Interval {
	divisor := float64(n)
	mean := interval.Interval{Lo: sum.Lo / divisor, Hi: sum.Hi / divisor}
	if math.FMA(mean.Lo, divisor, -sum.Lo) > 0 {
		mean.Lo = math.Nextafter(mean.Lo, math.Inf(-1))
	}
	if math.FMA(mean.Hi, divisor, -sum.Hi) < 0 {
		mean.Hi = math.Nextafter(mean.Hi, math.Inf(1))
	}
	return mean
}
