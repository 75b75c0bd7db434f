package tally

import (
	"math"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// Arithmetic is how a question's terms combine. A max is worked as the min of the negated values.
type Arithmetic struct {
	Question *query.Question
	// Extreme is set if terms are compared, and not added. Ranked is set too if the result is not the lowest, but comes from the total's Order.
	Extreme, Ranked bool
	// Cut is the highest value on the low side of a count's test.
	Cut float64
}

// ArithmeticOf returns that of a question.
func ArithmeticOf(q *query.Question) Arithmetic {
	return Arithmetic{q, q.Aggregate == query.Min || q.Aggregate == query.Max || q.Aggregate.Ranks(), q.Aggregate.Ranks(), q.Test.Cut()}
}

// Term is what a sensor with this interval gives to the question.
func (a Arithmetic) Term(sensor int32, v interval.Interval) interval.Interval {
	return a.Mirror(a.Question.TermOf(sensor, v))
}

// Terms turns the intervals of some sensors into their terms.
func (a Arithmetic) Terms(sensors []int32, v []interval.Interval) {
	if weights := a.Question.Weights; weights != nil {
		weights.ApplyAll(sensors, v)
	}
	switch q := a.Question; {
	case q.Aggregate == query.Count:
		for i, sensor := range sensors {
			v[i] = a.Term(sensor, v[i])
		}
	case q.Aggregate.Descends():
		for i := range v {
			v[i] = v[i].Negate()
		}
	}
}

// Mirror turns values into those that are worked with, and back.
func (a Arithmetic) Mirror(v interval.Interval) interval.Interval {
	if a.Question.Aggregate.Descends() {
		return v.Negate()
	}
	return v
}

// None is the joined terms of no sensors.
func (a Arithmetic) None() interval.Interval {
	if a.Extreme {
		return interval.Point(math.Inf(1))
	}
	return interval.Interval{}
}

// Join combines terms, with no allowance for rounding.
func (a Arithmetic) Join(x, y interval.Interval) interval.Interval {
	if !a.Extreme {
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

// Probed stands in for a reading that is on its way. For a min it is the value that would help the others least.
func (a Arithmetic) Probed(term interval.Interval) interval.Interval {
	if a.Extreme {
		return interval.Point(term.Hi)
	}
	return interval.Point(term.Mid())
}

// Result turns the joined terms of n sensors into what a client is told.
func (a Arithmetic) Result(joined interval.Interval, magnitude float64, n int) interval.Interval {
	return a.Question.Total(a.Mirror(joined), magnitude, n)
}

// Read stands in for a read on its way that will leave some width. A count hopes that it settles the sensor.
func (a Arithmetic) Read(sensor int32, term interval.Interval, width float64) interval.Interval {
	width *= math.Abs(a.Question.Weights.Of(sensor))
	switch at := a.Probed(term); {
	case a.Question.Aggregate == query.Count:
		return at
	case a.Extreme:
		return term.Meet(interval.Interval{Lo: at.Hi - width, Hi: at.Hi})
	default:
		return term.Meet(interval.Interval{Lo: at.Lo - width/2, Hi: at.Hi + width/2})
	}
}
