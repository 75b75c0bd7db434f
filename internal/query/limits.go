package query

import (
	"maps"
	"math"
	"slices"
	"sort"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/inventory"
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

func summarize(sensors []inventory.Sensor, members []int32) setLimits {
	lows, highs := map[float64]int{}, map[float64]int{}
	var sum interval.Interval
	magnitude, whole := 0.0, true
	for rest := members; len(rest) > 0; {
		limits, run := sensors[rest[0]].Limits, 0
		for ; run < len(rest) && sensors[rest[run]].Limits == limits; run++ {
			sum.Lo += limits.Lo
			sum.Hi += limits.Hi
		}
		lows[limits.Lo] += run
		highs[limits.Hi] += run
		magnitude += float64(run) * max(-limits.Lo, limits.Hi)
		whole = whole && limits.Lo == math.Trunc(limits.Lo) && limits.Hi == math.Trunc(limits.Hi)
		rest = rest[run:]
	}
	if exact := whole && magnitude < 1<<53; !exact {
		sum = Total(Sum, sum, magnitude, len(members))
	}
	return setLimits{lows: newTally(lows), highs: newTally(highs), sum: sum}
}

func newTally(counts map[float64]int) tally {
	t, upTo := make(tally, 0, len(counts)), 0
	for _, value := range slices.Sorted(maps.Keys(counts)) {
		upTo += counts[value]
		t = append(t, tallyEntry{value, upTo})
	}
	return t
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
