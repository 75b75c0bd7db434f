package engine

import (
	"math/big"

	"halden.example/bracket/internal/query"
)

// exactBits holds any sum of float64 values without loss, and leaves room to round an average correctly.
const exactBits = 2300

// nearest is the float64 nearest to a group's sum or average, if every one of its sensors is known exactly.
// A plain sum can be far from that, where large values cancel.
func (g *group) nearest(a arithmetic) (value float64, ok bool) {
	if !g.exactly() || a.extreme || a.question.Aggregate == query.Count {
		return 0, false
	}
	if g.nearestKnown {
		return g.nearestValue, true
	}
	sum, term := new(big.Float).SetPrec(exactBits), new(big.Float)
	for i := range g.parts {
		p := &g.parts[i]
		view := g.store.View(p.bank, g.instant)
		for _, sensor := range g.members[p.first:p.end] {
			have, _, _ := view.At(sensor)
			if have.Lo != have.Hi {
				return 0, false
			}
			sum.Add(sum, term.SetFloat64(have.Lo))
		}
	}
	if a.question.Aggregate == query.Avg {
		sum.Quo(sum, term.SetInt64(int64(len(g.members))))
	}
	g.nearestValue, _ = sum.Float64()
	g.nearestKnown = true
	return g.nearestValue, true
}
