package planner

import (
	"math/bits"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/prefetch"
	"halden.example/bracket/internal/query"
)

// prefetchAhead is how many parts before its turn a part's evidence is asked of memory. Its summary is needed to find that, so
// it is asked for twice as early.
const prefetchAhead = 6

// readParts reads some of a group's parts, while memory fetches the next.
func (p *Planner) readParts(now clock.Time, r *round, g *group, indexes []int32) {
	counting := r.lane.question.Aggregate == query.Count
	for i := -2 * prefetchAhead; i < len(indexes); i++ {
		if next := i + 2*prefetchAhead; next < len(indexes) {
			sampleGroup := g.parts[indexes[next]].sampleGroup
			prefetch.Of(&p.sampleGroups[sampleGroup])
			prefetch.Of(&p.needs[sampleGroup])
		}
		if next := i + prefetchAhead; next >= 0 && next < len(indexes) {
			part := &g.parts[indexes[next]]
			b, members := &p.sampleGroups[part.sampleGroup], g.members[part.first:part.end]
			if !p.stands(b, r, part) || b.awaited {
				p.store.PrefetchView(part.sampleGroup, part.station)
			}
			if counting {
				p.store.PrefetchSides(members)
			} else {
				p.store.PrefetchCells(b.row, members)
			}
		}
		if i >= 0 {
			p.read(now, r, g, indexes[i])
		}
	}
}

func (p *Planner) prefetchSensors(members []int32, which memberMask) {
	for ; which != 0; which &= which - 1 {
		p.store.PrefetchSensor(members[bits.TrailingZeros32(which)])
	}
}

func (p *Planner) prefetchUnsettled(g *group, t *partRead) {
	part := &g.parts[t.part]
	p.store.PrefetchView(part.sampleGroup, part.station)
	p.store.PrefetchCells(p.sampleGroups[part.sampleGroup].row, g.members[part.first:part.end])
	p.prefetchSensors(g.members[part.first:part.end], t.unsettled)
}
