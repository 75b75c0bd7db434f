package query

import (
	"math"
	"sort"

	"halden.example/bracket/internal/model/interval"
)

// setLimits sums up a set's physical limits, so that any aggregate of them needs no pass over the sensors.
type setLimits struct {
	lows, highs tally
	sum         interval.Interval
}

// tally lists distinct values, ascending, each with the number of sensors at or below it.
type tally []tallyEntry

type tallyEntry struct {
	value float64
	upTo  int
}

func (f *sensorColumns) summarize(quantity int32, members []int32) setLimits {
	l := setLimits{lows: f.lows.tally(quantity, members), highs: f.highs.tally(quantity, members)}
	lo, loSize, loWhole := l.lows.total()
	hi, hiSize, hiWhole := l.highs.total()
	l.sum = interval.Interval{Lo: lo, Hi: hi}
	magnitude := max(loSize, hiSize)
	if exact := loWhole && hiWhole && magnitude < 1<<53; !exact {
		l.sum = Total(Sum, l.sum, magnitude, len(members))
	}
	return l
}

// total rounds no more than adding the sensors one by one would: a product stands for one addition or more.
func (t tally) total() (sum, magnitude float64, whole bool) {
	whole, below := true, 0
	for _, e := range t {
		part := e.value * float64(e.upTo-below)
		sum, magnitude, below = sum+part, magnitude+math.Abs(part), e.upTo
		whole = whole && e.value == math.Trunc(e.value)
	}
	return sum, magnitude, whole
}

func (t tally) last() tallyEntry { return t[len(t)-1] }

func (t tally) passing(test Comparison) float64 {
	upward := test.Operator == Above || test.Operator == AtLeast
	below := 0
	if i := sort.Search(len(t), func(i int) bool { return test.Holds(t[i].value) == upward }); i > 0 {
		below = t[i-1].upTo
	}
	if upward {
		return float64(t.last().upTo - below)
	}
	return float64(below)
}

func (l *setLimits) aggregate(a Aggregate, test Comparison) interval.Interval {
	switch a {
	case Count:
		return interval.Point(l.lows.passing(test)).Hull(interval.Point(l.highs.passing(test)))
	case Sum:
		return l.sum
	case Avg:
		return divide(l.sum, l.lows.last().upTo)
	case Min:
		return interval.Interval{Lo: l.lows[0].value, Hi: l.highs[0].value}
	default:
		return interval.Interval{Lo: l.lows.last().value, Hi: l.highs.last().value}
	}
}

// limitsOneByOne finds the limits of a question that needs more of each sensor than one of its limits, and so visits them all.
func (c *Catalog) limitsOneByOne(q *Question, m *meter) error {
	for i, set := range q.Sets {
		if err := m.spend(len(set.Members)); err != nil {
			return err
		}
		var all joinedLimits
		for _, sensor := range set.Members {
			all.add(q.Aggregate, q.TermOf(sensor, c.sensorColumns.limits(sensor)))
		}
		if q.Limits[i] = q.Total(all.raw, all.magnitude, all.terms); q.Aggregate == Avg {
			q.sums = append(q.sums, Total(Sum, all.raw, all.magnitude, q.roundings(all.terms)))
		}
	}
	return nil
}
