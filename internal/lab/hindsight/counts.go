package hindsight

import (
	"cmp"
	"math"
	"slices"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// counts is the thresholds asked about over one set. A band is undecided for those that cut it, so over a run of
// seconds it pays for, and uses, a rectangle in a table of seconds by thresholds.
type counts struct {
	limits map[moment]*limit
	// cuts are ascending. Each parts the values up to and including it from those above.
	cuts  []float64
	cells []cell
	// prices holds sums over rectangles from the origin. uses holds marks at the corners of rectangles until close.
	prices, uses table
}

type moment struct {
	cut    float64
	second int
}

type cell struct {
	second, rank int
	limit        *limit
}

func (c *counts) add(test query.Comparison, second int, width float64) {
	at := moment{test.Cut(), second}
	if c.limits[at] == nil {
		c.limits[at] = &limit{}
	}
	const firstPrice = 0.01
	c.limits[at].tighten(width, firstPrice)
}

// index is called after the last add.
func (c *counts) index(seconds int) {
	if len(c.limits) == 0 {
		return
	}
	for at := range c.limits {
		c.cuts = append(c.cuts, at.cut)
	}
	slices.Sort(c.cuts)
	c.cuts = slices.Compact(c.cuts)
	for at, l := range c.limits {
		c.cells = append(c.cells, cell{at.second, int(c.rank(at.cut)), l})
	}
	slices.SortFunc(c.cells, func(a, b cell) int { return cmp.Or(a.second-b.second, a.rank-b.rank) })
	c.prices, c.uses = newTable(seconds+1, len(c.cuts)+1), newTable(seconds+1, len(c.cuts)+1)
}

// rank is the number of cuts below v.
func (c *counts) rank(v float64) int32 {
	i, _ := slices.BinarySearch(c.cuts, v)
	return int32(i)
}

// span is the cuts from lo up to but excluding hi.
type span struct{ lo, hi int32 }

var noSpan = span{math.MaxInt32, 0}

func (a span) hull(b span) span { return span{min(a.lo, b.lo), max(a.hi, b.hi)} }

// ranked is a sensor's limits and ranges in terms of one set's cuts.
type ranked struct {
	counts *counts
	limits span
	ranges []span
}

func (s *sensor) rank() {
	for _, d := range s.demands {
		c := &d.counts
		if len(c.cuts) == 0 {
			continue
		}
		spanOf := func(v interval.Interval) span { return span{c.rank(v.Lo), c.rank(v.Hi)} }
		r := ranked{counts: c, limits: spanOf(s.limits), ranges: make([]span, len(s.ranges))}
		for t, v := range s.ranges {
			r.ranges[t] = spanOf(v)
		}
		s.counted = append(s.counted, r)
	}
}

func (c *counts) open() {
	c.prices.clear()
	c.uses.clear()
	for _, x := range c.cells {
		c.prices[x.second+1][x.rank+1] = x.limit.price
	}
	c.prices.accumulate()
}

func (c *counts) priceOf(cuts span, first, last int) float64 {
	if cuts.lo >= cuts.hi {
		return 0
	}
	before, through := c.prices[first], c.prices[last+1]
	return through[cuts.hi] - through[cuts.lo] - before[cuts.hi] + before[cuts.lo]
}

func (c *counts) book(cuts span, first, last int) {
	if cuts.lo >= cuts.hi {
		return
	}
	c.uses[first][cuts.lo]++
	c.uses[first][cuts.hi]--
	c.uses[last+1][cuts.lo]--
	c.uses[last+1][cuts.hi]++
}

func (c *counts) close() {
	c.uses.accumulate()
	for _, x := range c.cells {
		x.limit.used = c.uses[x.second][x.rank]
	}
}

type table [][]float64

func newTable(rows, columns int) table {
	t := make(table, rows)
	for i := range t {
		t[i] = make([]float64, columns)
	}
	return t
}

func (t table) clear() {
	for _, row := range t {
		clear(row)
	}
}

// accumulate replaces each entry with the sum of the rectangle from the origin to it.
func (t table) accumulate() {
	for i, row := range t {
		sum := 0.0
		for j := range row {
			sum += row[j]
			row[j] = sum
			if i > 0 {
				row[j] += t[i-1][j]
			}
		}
	}
}
