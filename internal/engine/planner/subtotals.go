package planner

import (
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// Large sums over different sets have most of their parts in common. So each sample group keeps what its last part added up to,
// and the next sum reads that one cache line in place of the members' cells.

// subtotals is kept only while large sums that have no memory of their own follow each other closely.
type subtotals struct {
	bySampleGroup []subtotal
	awaited       []*awaitedPart
	wanted        clock.Time
}

// subtotal is what joinAll gives for some members, while their sample and their station's revision last. It fills a cache line.
type subtotal struct {
	of                 subtotalKey
	proven             interval.Interval
	magnitude          float64
	unsettled, vouched memberMask
	_                  [8]byte
}

// subtotalKey names the members by a bit for each, from the first on.
type subtotalKey struct {
	sample   int64
	members  uint64
	first    int32
	revision uint32
}

// subtotalsFor is nil for a group that is not to use them.
func (rd *reader) subtotalsFor(now clock.Time, r *round, g *group) []subtotal {
	q, s := r.lane.Question, &rd.subtotals
	if q.Aggregate != query.Sum && q.Aggregate != query.Avg || q.Weights != nil || len(g.parts) <= manyParts || g.memory.sums != nil {
		return nil
	}
	const closely = memoryLife / 5
	follows := now < s.wanted
	if s.wanted = now.Add(closely); !follows {
		return nil
	}
	if s.bySampleGroup == nil {
		s.bySampleGroup, s.awaited = make([]subtotal, len(rd.sampleGroups)), make([]*awaitedPart, len(rd.sampleGroups))
	}
	return s.bySampleGroup
}

// joinShared is joinAll, by way of the part's subtotal if the group uses those.
func (rd *reader) joinShared(r *round, g *group, part *part, summary *sampleGroupSummary, t *idlePart) (vouched memberMask, held bool) {
	members := g.members[part.first:part.end]
	if g.subtotals == nil || members[len(members)-1]-members[0] >= 64 {
		return rd.joinAll(r.lane.Arithmetic, summary.row, members, t)
	}
	s, key := &g.subtotals[part.sampleGroup], keyOfSubtotal(summary.row, summary.revision, members)
	if s.of == key {
		t.proven, t.magnitude, t.unsettled = s.proven, s.magnitude, s.unsettled
		return s.vouched, true
	}
	if vouched, held = rd.joinAll(r.lane.Arithmetic, summary.row, members, t); held {
		*s = subtotal{of: key, proven: t.proven, magnitude: t.magnitude, unsettled: t.unsettled, vouched: vouched}
	}
	return vouched, held
}

func keyOfSubtotal(row evidence.Row, revision uint32, members []int32) subtotalKey {
	key := subtotalKey{sample: row.Sample, first: members[0], revision: revision}
	for _, sensor := range members {
		key.members |= 1 << ((sensor - key.first) & 63)
	}
	return key
}

// seemsShared reports whether a part's cells will most likely not be read.
func (g *group) seemsShared(part *part, summary *sampleGroupSummary) bool {
	if g.subtotals == nil {
		return false
	}
	key := &g.subtotals[part.sampleGroup].of
	return key.revision == summary.revision && key.sample == summary.row.Sample && key.first == g.members[part.first]
}
