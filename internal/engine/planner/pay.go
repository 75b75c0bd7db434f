package planner

import (
	"slices"

	"halden.example/bracket/internal/engine/budget"
	"halden.example/bracket/internal/model/clock"
)

// purse is how a query pays for its probes. Its account and claim are nil if its client has no budget.
type purse struct {
	account *budget.Account
	claim   *budget.Claim
	// The plans of its first claiming groups wait for the claim.
	claiming  int
	overdrawn bool
}

func purseOf(account *budget.Account) purse {
	return purse{account: account, claim: account.NewClaim()}
}

// pay leaves half of the time for the probes.
func (w *waiter) pay(now clock.Time, cost float64) budget.Outcome {
	return w.claim.Pay(now, cost, now.Add(w.ReplyBy.Sub(now)/2))
}

// payForPlan reports whether a group's plan may be sent now.
func (r *round) payForPlan(now clock.Time, g *group, w *waiter, cost float64) bool {
	outcome := w.pay(now, cost)
	switch outcome {
	case budget.Granted:
	case budget.Pending:
		w.claiming = g.index + 1
	case budget.Denied:
		w.overdrawn, w.claiming, r.replyBy = true, 0, now
	}
	return outcome == budget.Granted
}

func (p *purse) canPay(g *group) bool { return !p.overdrawn && g.index >= p.claiming }

// takeClaims reports whether any claim that a plan waited for has been decided.
func (r *round) takeClaims() (decided bool) {
	for _, w := range r.waiters {
		if w.claiming > 0 && w.claim.Outcome() != budget.Pending {
			w.claiming, decided = 0, true
		}
	}
	return decided
}

func (r *round) awaitsClaim() bool {
	return slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.claiming > 0 })
}
