package query

import (
	"slices"
	"sync"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
)

// sensorColumns holds, compactly, what a new selection needs to know of each sensor. The inventory's own rows are too far
// apart in memory, and a pass over them takes ten times as long.
type sensorColumns struct {
	lows, highs ranking
	// Each of these is nil if no sensor is.
	outOfService, notPeriodic bitSet
	bitmaps                   bitmaps
	// numbers has, by name, a func() *number for each that has been asked about.
	numbers sync.Map
}

// ranking gives each sensor the index of its limit among the distinct ones, which are ascending.
type ranking struct {
	values []float64
	ranks  []int32
	// uniform says, by its code, that all of a quantity's sensors have the same.
	uniform []bool
}

func newSensorColumns(v *inventory.Inventory) *sensorColumns {
	f := new(sensorColumns)
	lows, highs := make([]float64, v.Len()), make([]float64, v.Len())
	mark := func(set *bitSet, sensor int32) {
		if *set == nil {
			*set = newBitSet(v.Len())
		}
		set.add(uint32(sensor))
	}
	for i := range int32(v.Len()) {
		lows[i], highs[i] = v.Numbers(i).Limits.Lo, v.Numbers(i).Limits.Hi
		if v.IsOutOfService(i) {
			mark(&f.outOfService, i)
		}
		if !v.IsPeriodic(i) {
			mark(&f.notPeriodic, i)
		}
	}
	f.lows, f.highs = newRanking(lows, v.Quantities()), newRanking(highs, v.Quantities())
	return f
}

// allPeriodic needs the question's parts, if it has any.
func (c *Catalog) allPeriodic(q *Question) bool {
	if q.Parts != nil {
		return !slices.ContainsFunc(q.Parts, func(p Part) bool { return !p.Question.Periodic })
	}
	others := c.sensorColumns.notPeriodic
	return others == nil || !slices.ContainsFunc(q.Sets, func(set *Set) bool {
		return slices.ContainsFunc(set.Members, func(sensor int32) bool { return others.has(uint32(sensor)) })
	})
}

func (f *sensorColumns) limits(sensor int32) interval.Interval {
	return interval.Interval{Lo: f.lows.values[f.lows.ranks[sensor]], Hi: f.highs.values[f.highs.ranks[sensor]]}
}

func newRanking(limits []float64, quantities *inventory.Column) ranking {
	values := slices.Compact(slices.Clone(limits))
	slices.Sort(values)
	r := ranking{values: slices.Clone(slices.Compact(values)), ranks: make([]int32, len(limits))}
	for i, limit := range limits {
		rank, _ := slices.BinarySearch(r.values, limit)
		r.ranks[i] = int32(rank)
	}
	for code := range int32(quantities.Distinct()) {
		all := quantities.Sensors(code)
		r.uniform = append(r.uniform, !slices.ContainsFunc(all, func(sensor int32) bool { return r.ranks[sensor] != r.ranks[all[0]] }))
	}
	return r
}

// tally takes sensors of one quantity.
func (r *ranking) tally(quantity int32, members []int32) tally {
	if r.uniform[quantity] {
		return tally{{r.values[r.ranks[members[0]]], len(members)}}
	}
	const sortingIsDearer = 16
	if len(members)*sortingIsDearer < len(r.values) {
		return r.tallyFew(members)
	}
	counts := make([]int32, len(r.values))
	// Neighbours mostly share a limit, and each increment of one count would wait for the last.
	ranks, run, first := r.ranks, int32(0), 0
	for at, i := range members {
		if ranks[i] != run {
			counts[run] += int32(at - first)
			run, first = ranks[i], at
		}
	}
	counts[run] += int32(len(members) - first)
	t, upTo := make(tally, 0, min(len(counts), len(members))), 0
	for rank, count := range counts {
		if upTo += int(count); count > 0 {
			t = append(t, tallyEntry{r.values[rank], upTo})
		}
	}
	return t
}

// tallyFew takes no time for the limits that the members lack.
func (r *ranking) tallyFew(members []int32) (t tally) {
	ranks := make([]int32, len(members))
	for at, i := range members {
		ranks[at] = r.ranks[i]
	}
	slices.Sort(ranks)
	for at, rank := range ranks {
		if at+1 == len(ranks) || ranks[at+1] != rank {
			t = append(t, tallyEntry{r.values[rank], at + 1})
		}
	}
	return t
}
