package planner

import (
	"cmp"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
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

// ownCuts is a count's own thresholds, as the keys of an index are compared with them. Either side may be missing.
type ownCuts struct{ lower, upper *evidence.Cuts }

// cutsOf keeps them for the question's next rounds, since every sensor may have another.
func (l *layout) cutsOf(now clock.Time, q *query.Question) *ownCuts {
	m := l.memories[q.Key]
	if m == nil {
		m = &memory{cuts: new(ownCuts)}
		if l.memories[q.Key] = m; q.Thresholds.HasLower {
			m.cuts.lower = drawCuts(q.Thresholds, func(c query.Cuts) float64 { return c.Lower })
		}
		if q.Thresholds.HasUpper || !q.Thresholds.HasLower {
			m.cuts.upper = drawCuts(q.Thresholds, func(c query.Cuts) float64 { return c.Upper })
		}
	}
	m.used = now
	return m.cuts
}

func drawCuts(t *query.Thresholds, side func(query.Cuts) float64) *evidence.Cuts {
	codes, first, byCode := t.Table()
	cuts := &evidence.Cuts{Codes: codes, First: first, ByCode: make([]evidence.Cut, len(byCode))}
	for i, c := range byCode {
		cuts.ByCode[i] = evidence.CutAt(side(c))
	}
	return cuts
}

// count is how many of a part's keys surely pass, and how many may.
func (c *ownCuts) count(members []int32, keys []evidence.Key) (surely, maybe int) {
	if c.upper != nil {
		surely, maybe = c.upper.Above(members, keys)
	}
	if c.lower != nil {
		inside, maybeInside := c.lower.Above(members, keys)
		surely, maybe = surely+len(keys)-maybeInside, maybe+len(keys)-inside
	}
	return surely, maybe
}

// straddled is as for one cut. It cannot tell for a range.
func (c *ownCuts) straddled(members []int32, keys []evidence.Key) (straddling memberMask, truly bool) {
	if c.lower != nil && c.upper != nil {
		return 0, false
	}
	return cmp.Or(c.lower, c.upper).Straddled(members, keys)
}
