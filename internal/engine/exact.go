package engine

import (
	"math/big"
	"slices"

	"halden.example/bracket/internal/query"
)

// exactBits holds any sum of float64 values without loss, and leaves room to round an average correctly.
const exactBits = 2300

// findNearest gives a group the float64 nearest to its sum or average, if every one of its sensors is known exactly.
// A plain sum can be far from that, where large values cancel. It is slow, so it is found only if some waiter needs it.
func (e *Engine) findNearest(r *round, g *group) {
	a := r.lane.arithmetic
	g.nearestKnown = false
	if !g.exactly() || a.extreme || a.question.Aggregate == query.Count {
		return
	}
	if proven := g.proven(a); !slices.ContainsFunc(r.waiters, func(w *waiter) bool { return !w.meets(proven) }) {
		return
	}
	sum, term := new(big.Float).SetPrec(exactBits), new(big.Float)
	for i := range g.parts {
		p := &g.parts[i]
		view := e.store.View(p.bank, r.instant)
		for _, sensor := range g.members[p.first:p.end] {
			have, _, _ := view.At(sensor)
			if have.Lo != have.Hi {
				return
			}
			sum.Add(sum, term.SetFloat64(have.Lo))
		}
	}
	if a.question.Aggregate == query.Avg {
		sum.Quo(sum, term.SetInt64(int64(len(g.members))))
	}
	g.nearest, _ = sum.Float64()
	g.nearestKnown = true
}
