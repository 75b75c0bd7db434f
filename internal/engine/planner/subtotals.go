package planner

import (
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// Large questions over different sets have most of their parts in common. So those that are new share one memory for each
// aggregate, in which each sample group keeps what its last part came to.

// subtotals is used only while large questions that have no memory of their own follow each other within memoryLife.
type subtotals struct {
	sums, mins, maxes sharedParts
	awaited           []*awaitedPart
}

type sharedParts struct {
	bySampleGroup []summedPart
	wanted        clock.Time
}

// memoryOf is the question's own memory of a set, or else the shared one if that can serve.
func (rd *reader) memoryOf(now clock.Time, l *layout, q *query.Question) memory {
	m, s := l.memoryOf(now, q), rd.subtotals.of(q.Aggregate)
	if s == nil || q.Weights != nil || m.sums != nil || !rd.isLargeSet(l) {
		return m
	}
	follows := s.wanted != 0 && now < s.wanted
	if s.wanted = now.Add(memoryLife); !follows {
		return m
	}
	if s.bySampleGroup == nil {
		s.bySampleGroup = make([]summedPart, len(rd.sampleGroups))
	}
	return memory{sums: s.bySampleGroup, isShared: true}
}

func (s *subtotals) of(aggregate query.Aggregate) *sharedParts {
	switch aggregate {
	case query.Sum, query.Avg:
		return &s.sums
	case query.Min:
		return &s.mins
	case query.Max:
		return &s.maxes
	default:
		return nil
	}
}

// isLargeSet reports whether reading a set takes over a piece of work.
func (rd *reader) isLargeSet(l *layout) bool { return len(l.members) > rd.pieceSize }

// summed is where a group keeps a part. In a shared memory, that may hold another.
func (g *group) summed(index int32) *summedPart {
	if g.memory.isShared {
		index = g.parts[index].sampleGroup
	}
	return &g.memory.sums[index]
}
