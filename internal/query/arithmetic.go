package query

import (
	"math"
	"slices"
	"strconv"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/interval"
)

// Term is what a sensor known to lie in v contributes: for a count [0,0], [0,1] or [1,1], otherwise v.
func (q *Question) Term(v interval.Interval) (term interval.Interval) {
	if q.Aggregate != Count {
		return v
	}
	limit, inclusive := q.Test.Limit, q.Test.Operator&1 == 1
	if q.Test.Operator >= Below {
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
	sum := 0.0
	for _, v := range values {
		sum += q.Term(interval.Point(v)).Lo
	}
	return [...]float64{Count: sum, Sum: sum, Avg: sum / float64(len(values)), Min: slices.Min(values), Max: slices.Max(values)}[q.Aggregate]
}

func (c Comparison) String() string {
	return c.Operator.String() + " " + strconv.FormatFloat(c.Limit, 'g', -1, 64)
}

// Total turns raw, a plain float sum of n terms whose absolute values add up to at most magnitude, into an interval
// that holds the exact sum or average. Other aggregates involve no rounding and are returned as they are.
func Total(a Aggregate, raw interval.Interval, magnitude float64, n int) interval.Interval {
	if a != Sum && a != Avg || n <= 1 {
		return raw
	}
	// Each addition errs by at most 2^-53 of magnitude. Twice that also covers the rounding of these lines.
	slack := float64(n) * 0x1p-52 * magnitude
	sum := interval.Interval{Lo: raw.Lo - slack, Hi: raw.Hi + slack}
	if a == Avg {
		return divide(sum, n)
	}
	return sum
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
