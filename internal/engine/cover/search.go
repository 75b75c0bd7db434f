package cover

import (
	"cmp"
	"math"
	"slices"
)

// mostSearched keeps an exact search to a few microseconds.
const mostSearched = 12

// search finds the cheapest cover by branch and bound.
func search(c []Candidate, need float64) []Candidate {
	slices.SortFunc(c, func(x, y Candidate) int { return cmp.Compare(x.price(), y.price()) })
	best := subset{members: 1<<len(c) - 1, cost: math.Inf(1)}
	best.improve(c, 0, subset{}, need)
	n := 0
	for i := range c {
		if best.members>>i&1 == 1 {
			c[n], c[i] = c[i], c[n]
			n++
		}
	}
	return c[:n]
}

type subset struct {
	members uint
	cost    float64
}

// improve tries every way to extend taken with candidates from c[from:] that could still beat best.
func (best *subset) improve(c []Candidate, from int, taken subset, need float64) {
	if need <= 0 {
		if taken.cost < best.cost {
			*best = taken
		}
		return
	}
	for i := from; i < len(c) && taken.cost+need*c[i].price() < best.cost; i++ {
		best.improve(c, i+1, subset{taken.members | 1<<i, taken.cost + c[i].Cost}, need-c[i].Gain)
	}
}
