package engine

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// decisionShare of the distance to its limit is the width that a decision asks promises for.
// An interval is decided while half its width is under that distance, but the truth moves within it.
const decisionShare = 1.2

// noteDemand tells the policy what a query needs.
func (e *Engine) noteDemand(now clock.Time, r *round, g *group, w *waiter) {
	a := r.lane.arithmetic
	joined := g.total.expected
	if !a.extreme || g.total.blockers == int32(len(g.members)) {
		joined = a.join(joined, g.total.blocked)
	}
	likely := joined.Mid()
	if a.extreme {
		likely = joined.Hi
	}
	likely = a.mirror(interval.Point(likely)).Lo / a.scale(g)
	width := w.ask.Request.Accuracy.Allows(likely, likely)
	if d := w.question.Decision; d != nil {
		width = decisionShare * math.Abs(likely-d.Limit)
		if a.extreme {
			width /= 2
		}
	}
	width *= a.scale(g)
	if g.total.doubtful == 0 && g.total.blockers < int32(len(g.members)) {
		width = g.total.room(a, width)
	}
	// Promises cost pushes that nobody is billed for, so a client with a budget shapes them
	// only if it could pay for the worst case.
	if w.account != nil && w.account.budget < g.streamingCost {
		// Even a demand for the width that a sum has now would ratchet, as each of the client's probes narrows that.
		if !a.extreme && a.question.Aggregate != query.Count {
			return
		}
		width = max(width, joined.Width())
	}
	deadline := time.Duration(w.ask.Request.DeadlineMs) * time.Millisecond
	e.policy.Asked(now, w.question, w.question.Sets[g.index], width, deadline)
}
