package check

import (
	"math"
	"slices"
	"sort"
)

// allowance is the share of its terms' sizes by which a bound may err.
const allowance = 1e-12

// gauge keeps one group's true aggregate while its cohorts take samples.
type gauge interface {
	// update tells of one cohort's new samples. old is nil for its first.
	update(cohort int, old, samples []float64)
	// read returns the aggregate, and how far rounding may have moved it. Only a count uses test.
	read(test comparison) (value, doubt float64)
}

// folder is a sum, min or max. It recomputes a path through a tree, so that rounding errors do not pile up over time.
type folder struct {
	combine func(a, b float64) float64
	// nodes[1] is the root, and the cohorts are the second half.
	nodes   []folded
	divisor float64
	rounds  bool
}

type folded struct{ value, magnitude float64 }

func newFolder(aggregate string, cohorts, sensors int) *folder {
	f := &folder{nodes: make([]folded, 2*cohorts), divisor: 1}
	switch aggregate {
	case "min":
		f.combine = func(a, b float64) float64 { return min(a, b) }
	case "max":
		f.combine = func(a, b float64) float64 { return max(a, b) }
	default:
		f.combine, f.rounds = func(a, b float64) float64 { return a + b }, true
	}
	if aggregate == "avg" {
		f.divisor = float64(sensors)
	}
	return f
}

func (f *folder) update(cohort int, _, samples []float64) {
	leaf := folded{samples[0], math.Abs(samples[0])}
	for _, v := range samples[1:] {
		leaf = folded{f.combine(leaf.value, v), leaf.magnitude + math.Abs(v)}
	}
	at := len(f.nodes)/2 + cohort
	f.nodes[at] = leaf
	for at /= 2; at > 0; at /= 2 {
		left, right := f.nodes[2*at], f.nodes[2*at+1]
		f.nodes[at] = folded{f.combine(left.value, right.value), left.magnitude + right.magnitude}
	}
}

func (f *folder) read(comparison) (value, doubt float64) {
	if doubt = allowance * math.Abs(f.nodes[1].value); f.rounds {
		doubt = allowance * f.nodes[1].magnitude
	}
	return f.nodes[1].value / f.divisor, doubt / f.divisor
}

// counter counts for many limits at once, all under one operator.
type counter struct {
	operator string
	// limits are ordered from the easiest to pass to the hardest, so a value passes the first few: its rank.
	limits []float64
	// failing is a Fenwick tree whose prefix sum up to r+1 is the number of sensors with rank r or less.
	failing []int32
	sensors int32
}

func newCounter(operator string, easiestFirst []float64) *counter {
	return &counter{operator: operator, limits: easiestFirst, failing: make([]int32, len(easiestFirst)+1)}
}

// easiestFirst orders distinct limits for a counter.
func easiestFirst(operator string, limits []float64) []float64 {
	slices.Sort(limits)
	if operator[0] == '<' {
		slices.Reverse(limits)
	}
	return slices.Compact(limits)
}

func (c *counter) rank(v float64) int {
	return sort.Search(len(c.limits), func(i int) bool { return !comparison{operator: c.operator, limit: c.limits[i]}.holds(v) })
}

func (c *counter) add(rank int, n int32) {
	for at := rank + 1; at < len(c.failing); at += at & -at {
		c.failing[at] += n
	}
}

func (c *counter) update(_ int, old, samples []float64) {
	for i, v := range samples {
		rank := c.rank(v)
		if old == nil {
			c.sensors++
			c.add(rank, 1)
		} else if was := c.rank(old[i]); was != rank {
			c.add(was, -1)
			c.add(rank, 1)
		}
	}
}

func (c *counter) read(test comparison) (value, doubt float64) {
	harder := comparison{operator: c.operator[:1] + "=", limit: test.limit}
	place := sort.Search(len(c.limits), func(i int) bool { return harder.holds(c.limits[i]) })
	passing := c.sensors
	for at := place + 1; at > 0; at -= at & -at {
		passing -= c.failing[at]
	}
	return float64(passing), 0
}
