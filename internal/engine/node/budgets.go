package node

import (
	"halden.example/bracket/internal/engine/budget"
	"halden.example/bracket/internal/model/clock"
)

// Budgets is what clients may still spend on probes.
type Budgets = budget.Accounts

// Budgets are those that this node keeps in step with its peers'. The site's serve the whole server.
func (n *Node) Budgets() *Budgets { return n.planner.Budgets }

// hearBudgets takes what the peers have spent. Unlike their other requests, that counts at any age and in any layout.
func (n *Node) hearBudgets() {
	for _, e := range n.peerRequests {
		if spent := e.Batch.Requests.Spent; len(spent) > 0 {
			n.Budgets().Hear(min(e.Sealed.Latest, n.now), spent, e.server > n.Self)
		}
	}
	n.Budgets().Settle(n.now, budget.Standing(n.replica.Spread(n.now)))
}

// drainBudgets is for a start that has found a site with a past, and nobody to say what was spent in it.
func (n *Node) drainBudgets() {
	if !n.budgetsKnown && n.isSite() && n.Ready(n.now) {
		if n.budgetsKnown = true; n.copiedAt == -clock.Never {
			n.Budgets().Drain(n.now, n.startedAt)
		}
	}
}
