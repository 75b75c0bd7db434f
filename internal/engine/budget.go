package engine

import "halden.example/bracket/internal/clock"

// burstSeconds of its budget is the most that a client can save up.
const burstSeconds = 10

// account is what a client with a budget may still spend on probes. A nil account has no limit.
type account struct {
	budget, balance float64
	at              clock.Time
}

func (e *Engine) accountOf(now clock.Time, ask *Ask) *account {
	if ask.Budget <= 0 {
		return nil
	}
	a := e.accounts[ask.Client]
	if a == nil {
		a = &account{balance: burstSeconds * ask.Budget, at: now}
		e.accounts[ask.Client] = a
	}
	a.budget = ask.Budget
	a.balance, a.at = min(burstSeconds*a.budget, a.balance+a.budget*now.Sub(a.at).Seconds()), now
	return a
}

// spend reports whether the cost was paid.
func (a *account) spend(cost float64) bool {
	if a == nil {
		return true
	}
	if cost > a.balance {
		return false
	}
	a.balance -= cost
	return true
}
