// Package budget keeps the field cost of each client within its budget, on all the servers together.
//
// Every server has a copy of each account, and tells the others what it takes from it. That news takes time, so a server
// spends at once only its even share of a balance. For more it makes a Claim, and waits until the others have heard of it.
// Of two claims that are made together, at least one therefore meets the other. The package does no I/O, and is told the time.
package budget

import (
	"maps"
	"slices"
	"sync"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// burstSeconds of its budget is the most that a client can save up.
const burstSeconds = 10

// reserveSeconds more of it can be saved for the checks of limits alone, which fall due together once a minute.
const reserveSeconds = 60

// Accounts has one for each client that has a budget. All the planners of a server spend from the same, or a budget
// would be multiplied by the number of partitions. The zero value is a lone server's. It is safe for concurrent use.
type Accounts struct {
	mutex    sync.Mutex
	byClient map[string]*Account
	exchange
	claims []*Claim
	// drained says that what was spent before drainedAt is not known.
	drained   bool
	drainedAt clock.Time
}

// Account is what a client may still spend on probes. A nil one has no limit.
type Account struct {
	all             *Accounts
	client          string
	budget, balance float64
	at              clock.Time
	// reserve is what did not fit in the balance.
	reserve float64
	// unheard is what this server has spent with no claim, and the others may not know of.
	unheard float64
	peak    peak
	shaping
}

// Of returns a client's account. The budget is field cost per second, or zero for no limit.
func (b *Accounts) Of(now clock.Time, client string, budget float64) *Account {
	if budget <= 0 {
		return nil
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.of(now, client, budget)
}

func (b *Accounts) of(now clock.Time, client string, budget float64) *Account {
	a := b.byClient[client]
	if a == nil {
		if a = (&Account{all: b, client: client, balance: burstSeconds * budget, at: now}); b.byClient == nil {
			b.byClient = map[string]*Account{}
		}
		if b.byClient[client] = a; b.drained {
			a.balance = min(a.balance, budget*max(0, now.Sub(b.drainedAt)).Seconds())
		}
	}
	a.budget = budget
	a.topUp(now)
	return a
}

func (a *Account) topUp(now clock.Time) {
	now = max(now, a.at) // Another planner's tick may have begun later.
	earned := a.balance + a.budget*now.Sub(a.at).Seconds()
	a.balance, a.at = min(burstSeconds*a.budget, earned), now
	a.reserve = min(reserveSeconds*a.budget, a.reserve+earned-a.balance)
	a.peak.note(now, a.balance)
}

// Affords reports whether the client could pay a cost now.
func (a *Account) Affords(now clock.Time, cost float64) bool {
	if a == nil {
		return true
	}
	a.all.mutex.Lock()
	defer a.all.mutex.Unlock()
	a.topUp(now)
	return cost <= max(0, a.balance)
}

// AffordsCheck is Affords for the check of a limit, which must leave so much of the balance unless the reserve can pay.
func (a *Account) AffordsCheck(now clock.Time, cost, kept float64) bool {
	if a.Affords(now, cost+kept) {
		return true
	}
	a.all.mutex.Lock()
	defer a.all.mutex.Unlock()
	return cost <= a.reserve
}

// PayFromReserve reports whether the reserve has paid for the check of a limit.
// It needs no claim, since the servers share each such read.
func (a *Account) PayFromReserve(now clock.Time, cost float64) bool {
	if a == nil {
		return false
	}
	a.all.mutex.Lock()
	defer a.all.mutex.Unlock()
	if a.topUp(now); cost > a.reserve {
		return false
	}
	a.reserve -= cost
	a.announce(evidence.Spent{Reserved: cost})
	return true
}

// RefundReserve gives back the cost of a check that was not made.
func (a *Account) RefundReserve(cost float64) {
	a.all.mutex.Lock()
	defer a.all.mutex.Unlock()
	a.reserve += cost
	a.announce(evidence.Spent{Reserved: -cost})
}

// Drain takes every client to have spent all its savings by a time, for a server that has nobody to ask.
func (b *Accounts) Drain(now, at clock.Time) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.drained, b.drainedAt = true, at
	for _, a := range b.byClient {
		a.topUp(now)
		a.balance = min(a.balance, a.budget*now.Sub(at).Seconds())
	}
}

// take lowers the balance on all the servers. A negative cost gives something back.
func (a *Account) take(cost float64) *notice {
	a.balance -= cost
	return a.announce(evidence.Spent{Cost: cost})
}

// Shortfalls is what each account lacks of its full savings, for a server that has missed what was spent.
func (b *Accounts) Shortfalls(now clock.Time) (shortfalls []evidence.Spent) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, client := range slices.Sorted(maps.Keys(b.byClient)) {
		a := b.byClient[client]
		if a.topUp(now); a.balance < burstSeconds*a.budget {
			shortfalls = append(shortfalls, evidence.Spent{Client: client, Budget: a.budget, Cost: burstSeconds*a.budget - a.balance})
		}
	}
	return shortfalls
}

// Adopt takes another server's Shortfalls.
func (b *Accounts) Adopt(now clock.Time, shortfalls []evidence.Spent) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, s := range shortfalls {
		a := b.of(now, s.Client, s.Budget)
		a.balance = min(a.balance, burstSeconds*s.Budget-s.Cost)
	}
}
