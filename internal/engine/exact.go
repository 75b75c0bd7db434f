package engine

import (
	"slices"

	"halden.example/bracket/internal/query"
)

// sumDecimals gives a group its exact sum, if rounding may be all that keeps some waiter from its answer.
func (e *Engine) sumDecimals(r *round, g *group) {
	g.decimals = nil
	proven := g.proven(r.lane.arithmetic)
	if !slices.ContainsFunc(r.waiters, func(w *waiter) bool {
		return w.question.NeedsDecimals(proven, g.total.magnitude, len(g.members), w.ask.Request.Accuracy)
	}) {
		return
	}
	g.decimals = new(query.DecimalSum)
	for i := range g.parts {
		p := &g.parts[i]
		view := e.store.View(p.bank, r.instant)
		for _, sensor := range g.members[p.first:p.end] {
			have, _, _ := view.At(sensor)
			g.decimals.Add(have)
		}
	}
}
