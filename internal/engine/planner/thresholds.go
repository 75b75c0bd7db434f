package planner

import (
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

// test is a count's, as it is put to keys. Those above upper pass, and in a range those not above lower too. below turns that round.
type test struct {
	upper, lower   cuts
	below, isRange bool
}

// cuts is one for all sensors, unless each has its own.
type cuts struct {
	one evidence.Cut
	own *evidence.Cuts
}

func testOf(a tally.Arithmetic, own *ownCuts) test {
	t := test{upper: cuts{one: evidence.CutAt(a.Cut)}, below: a.Question.Test.Operator >= query.Below}
	switch under := a.Question.Under; {
	case own != nil && own.upper == nil:
		t.upper.own, t.below = own.lower, !t.below
	case own != nil:
		t.upper.own, t.lower.own, t.isRange = own.upper, own.lower, own.lower != nil
	case under != nil:
		t.lower.one, t.isRange = evidence.CutAt(under.Cut()), true
	}
	return t
}

func (c cuts) mark(marks *evidence.Marks, members []int32, keys []evidence.Key) {
	if c.own != nil {
		marks.MarkEach(c.own, members, keys)
	} else {
		marks.Mark(c.one, keys)
	}
}

func (c cuts) clear(members []int32, keys []evidence.Key) bool {
	if c.own != nil {
		return c.own.Clear(members, keys)
	}
	return c.one.Clear(keys)
}

func (t *test) mark(marks *evidence.Marks, members []int32, keys []evidence.Key) {
	if t.upper.mark(marks, members, keys); t.isRange {
		var under evidence.Marks
		t.lower.mark(&under, members, keys)
		under.Invert()
		marks.Or(&under)
	}
	if t.below {
		marks.Invert()
	}
}

// clear reports whether each key that is in doubt truly is. That cannot be told for a range, whose two sides may overlap.
func (t *test) clear(members []int32, keys []evidence.Key) bool {
	return !t.isRange && t.upper.clear(members, keys)
}
