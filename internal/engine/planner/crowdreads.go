package planner

import (
	"math"

	"halden.example/bracket/internal/model/interval"
)

// A sensor that is proven to lie above another cannot hold a min, whatever more is heard of it. Other rounds may be probing it, and
// a min that took notice of that would judge it, await its reply, and read its part again. So in a crowd it counts as settled.

// outruns reports whether a group may settle such sensors. One that is about to refuse first reads them all as usual.
func (rd *reader) outruns(r *round, g *group) bool {
	l := r.lane
	return rd.crowd.present && l.Extreme && !l.Ranked && !l.detailed && !l.floored && !r.decides && r.dealt == nil && !g.fed && !g.onDemand && !g.thorough
}

// lowerBar takes the joined terms of a part's sensors that do not block.
func (g *group) lowerBar(proven interval.Interval) {
	if proven.Hi < g.bar {
		g.bar = proven.Hi
	}
}

// outrun has a bit for each of a part's terms that cannot hold the min.
func (g *group) outrun(terms []interval.Interval, joined interval.Interval) (mask memberMask) {
	bar := math.Min(g.bar, joined.Hi)
	for i, term := range terms {
		if term.Lo >= bar {
			mask |= 1 << (i % maxPart)
		}
	}
	g.skimmed = g.skimmed || mask != 0
	return mask
}
