package planner

import (
	"sync"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
)

// burstSeconds of its budget is the most that a client can save up.
const burstSeconds = 10

// account is what a client with a budget may still spend on probes. A nil account has no limit.
type account struct {
	budget, balance float64
	at              clock.Time
}

// Budgets has the account of each client that has a limit. All the planners of a server spend from one, or a budget
// would be multiplied by the number of partitions. The zero value has none yet. It is safe for concurrent use.
type Budgets struct {
	mutex    sync.Mutex
	accounts map[string]*account
	// untold is what the other servers have yet to hear of, so that a budget holds for the whole cluster.
	untold []evidence.Spent
}

func (b *Budgets) accountOf(now clock.Time, client string, budget float64) *account {
	if budget <= 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.topUp(now, client, budget)
}

func (b *Budgets) topUp(now clock.Time, client string, budget float64) *account {
	a := b.accounts[client]
	if a == nil {
		if a = (&account{balance: burstSeconds * budget, at: now}); b.accounts == nil {
			b.accounts = map[string]*account{}
		}
		b.accounts[client] = a
	}
	a.budget, now = budget, max(now, a.at) // Another planner's tick may have begun later.
	a.balance, a.at = min(burstSeconds*a.budget, a.balance+a.budget*now.Sub(a.at).Seconds()), now
	return a
}

// Affords reports whether a client could pay a cost now.
func (b *Budgets) Affords(now clock.Time, client string, budget, cost float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.topUp(now, client, budget).affords(cost)
}

func (a *account) affords(cost float64) bool { return cost <= max(0, a.balance) }

// affordsStreaming reports whether the waiter's budget could stream the sensors of all its question's groups.
func (w *waiter) affordsStreaming(l *lane) bool {
	return w.account == nil || w.Budget >= l.streamingCost
}

// spend reports whether the cost was paid.
func (b *Budgets) spend(w *waiter, cost float64) bool {
	if w.account == nil {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if !w.account.affords(cost) {
		return false
	}
	w.account.balance -= cost
	b.untold = append(b.untold, evidence.Spent{Client: w.Client, Budget: w.Budget, Cost: cost})
	return true
}

// tell moves what has been spent into the requests that go to all the other servers.
func (b *Budgets) tell(requests *evidence.Requests) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	requests.Spent, b.untold = append(requests.Spent, b.untold...), nil
}

// Spent notes what a client has spent through another server.
func (p *Planner) Spent(now clock.Time, s evidence.Spent) {
	p.budgets.mutex.Lock()
	defer p.budgets.mutex.Unlock()
	p.budgets.topUp(now, s.Client, s.Budget).balance -= s.Cost
}

// Budgets are those that this planner keeps in step with its peers'. The site replica's serve the whole server.
func (p *Planner) Budgets() *Budgets { return p.budgets }
