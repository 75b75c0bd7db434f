package planner

import (
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/tally"
)

// sides places a part's members against a count's test. Where each has its own, Above is those that pass.
func (rd *reader) sides(a tally.Arithmetic, at evidence.Samples, members []int32) evidence.Sides {
	own := a.Question.Thresholds
	if own == nil {
		sides := rd.store.Sides(at, members, a.Cut, nil)
		if under := a.Question.Under; under != nil {
			sides = sides.Outside(rd.store.Sides(at, members, under.Cut(), nil))
		}
		return sides
	}
	var lower, upper [maxPart]float64
	for i, sensor := range members {
		cuts := own.Of(sensor)
		lower[i%maxPart], upper[i%maxPart] = cuts.Lower, cuts.Upper
	}
	if !own.HasLower {
		return rd.store.Sides(at, members, 0, upper[:])
	}
	sides := rd.store.Sides(at, members, 0, lower[:])
	if own.HasUpper {
		return rd.store.Sides(at, members, 0, upper[:]).Outside(sides)
	}
	sides.Above, sides.Below = sides.Below, sides.Above
	return sides
}

// ownCuts is each member's own thresholds, side by side as its key is in the index. A part's are drawn when it is first counted.
type ownCuts struct {
	*query.Thresholds
	lower, upper []evidence.Cut
	drawn        []bool
}

// cutsOf returns those of a count that has an index.
func (l *layout) cutsOf(now clock.Time, q *query.Question) *ownCuts {
	m := l.memories[q.Key]
	if m == nil {
		m = &memory{cuts: &ownCuts{Thresholds: q.Thresholds, drawn: make([]bool, len(l.parts))}}
		if l.memories[q.Key] = m; m.cuts.HasLower {
			m.cuts.lower = make([]evidence.Cut, len(l.members))
		}
		if m.cuts.HasUpper || !m.cuts.HasLower {
			m.cuts.upper = make([]evidence.Cut, len(l.members))
		}
	}
	m.used = now
	return m.cuts
}

func (c *ownCuts) draw(l *layout, part *part) {
	for i := part.first; i < part.end; i++ {
		cuts := c.Of(l.members[i])
		if c.lower != nil {
			c.lower[i] = evidence.CutAt(cuts.Lower)
		}
		if c.upper != nil {
			c.upper[i] = evidence.CutAt(cuts.Upper)
		}
	}
}

// count is how many of a part's keys surely pass, and how many may.
func (c *ownCuts) count(l *layout, index, first int, keys []evidence.Key) (surely, maybe int) {
	if !c.drawn[index] {
		c.draw(l, &l.parts[index])
		c.drawn[index] = true
	}
	if c.upper != nil {
		surely, maybe = evidence.EachAbove(keys, c.upper[first:])
	}
	if c.lower != nil {
		inside, maybeInside := evidence.EachAbove(keys, c.lower[first:])
		surely, maybe = surely+len(keys)-maybeInside, maybe+len(keys)-inside
	}
	return surely, maybe
}

// straddled is as for one cut. It cannot tell for a range.
func (c *ownCuts) straddled(first int, keys []evidence.Key) (straddling memberMask, truly bool) {
	switch {
	case c.lower == nil:
		return evidence.EachStraddled(keys, c.upper[first:])
	case c.upper == nil:
		return evidence.EachStraddled(keys, c.lower[first:])
	}
	return 0, false
}
