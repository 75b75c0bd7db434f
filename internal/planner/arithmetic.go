package planner

import (
	"math"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// arithmetic is how a question's terms combine. A max is worked as the min of the negated values.
type arithmetic struct {
	question *query.Question
	extreme  bool
	// cut is the highest value on the low side of a count's test.
	cut float64
}

func arithmeticOf(q *query.Question) arithmetic {
	return arithmetic{q, q.Aggregate == query.Min || q.Aggregate == query.Max, q.Test.Cut()}
}

func (a arithmetic) term(sensor int32, v interval.Interval) interval.Interval {
	if weights := a.question.Weights; weights != nil {
		return weights.Apply(sensor, v)
	}
	return a.mirror(a.question.Term(v))
}

func (a arithmetic) mirror(v interval.Interval) interval.Interval {
	if a.question.Aggregate == query.Max {
		return v.Negate()
	}
	return v
}

func (a arithmetic) none() interval.Interval {
	if a.extreme {
		return interval.Point(math.Inf(1))
	}
	return interval.Interval{}
}

func (a arithmetic) join(x, y interval.Interval) interval.Interval {
	if !a.extreme {
		return interval.Interval{Lo: x.Lo + y.Lo, Hi: x.Hi + y.Hi}
	}
	if y.Lo < x.Lo {
		x.Lo = y.Lo
	}
	if y.Hi < x.Hi {
		x.Hi = y.Hi
	}
	return x
}

// probed stands in for a reading that is on its way. For a min it is the value that would help the others least.
func (a arithmetic) probed(term interval.Interval) interval.Interval {
	if a.extreme {
		return interval.Point(term.Hi)
	}
	return interval.Point(term.Mid())
}

func (a arithmetic) expected(sensor int32, term interval.Interval, o *status) interval.Interval {
	switch o.prospect {
	case vouching:
		return a.term(sensor, o.expect)
	case probing:
		return a.probed(term)
	case reading:
		return a.read(sensor, term, o.expect.Width())
	default:
		return term
	}
}

// result turns the joined terms of n sensors into what a client is told.
func (a arithmetic) result(joined interval.Interval, magnitude float64, n int) interval.Interval {
	return a.question.Total(a.mirror(joined), magnitude, n)
}
