package planner

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
)

// burstSeconds of its budget is the most that a client can save up.
const burstSeconds = 10

// account is what a client with a budget may still spend on probes. A nil account has no limit.
type account struct {
	budget, balance float64
	at              clock.Time
	// shaping has its questions that have lately shaped promises, by a hash. streaming adds up their costs.
	shaping   map[uint64]shaping
	streaming float64
	nextLapse clock.Time
}

// shapingLife is about how long a question's demand outlasts it.
const shapingLife = 30 * time.Second

type shaping struct {
	streaming float64
	at        clock.Time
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
		if a = (&account{balance: burstSeconds * budget, at: now, shaping: map[uint64]shaping{}, nextLapse: now}); b.accounts == nil {
			b.accounts = map[string]*account{}
		}
		b.accounts[client] = a
	}
	a.budget, now = budget, max(now, a.at) // Another planner's tick may have begun later.
	a.balance, a.at = min(burstSeconds*a.budget, a.balance+a.budget*now.Sub(a.at).Seconds()), now
	if now >= a.nextLapse {
		a.nextLapse, a.streaming = now.Add(time.Second), 0
		maps.DeleteFunc(a.shaping, func(_ uint64, s shaping) bool { return now.Sub(s.at) > shapingLife })
		for _, key := range slices.Sorted(maps.Keys(a.shaping)) {
			a.streaming += a.shaping[key].streaming
		}
	}
	return a
}

// Affords reports whether a client could pay a cost now.
func (b *Budgets) Affords(now clock.Time, client string, budget, cost float64) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.topUp(now, client, budget).affords(cost)
}

func (a *account) affords(cost float64) bool { return cost <= max(0, a.balance) }

// MayShape reports whether a client's question may shape promises and be read ahead for. Nobody is billed for those,
// so its budget must be able to stream the sensors of all its questions that have lately done so.
func (b *Budgets) MayShape(now clock.Time, client string, budget float64, question string, streaming float64) bool {
	if budget <= 0 {
		return true
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	a, key := b.topUp(now, client, budget), xxhash.Sum64String(question)
	last, known := a.shaping[key]
	if a.streaming-last.streaming+streaming > budget {
		return false
	}
	if !known || now.Sub(last.at) > shapingLife/8 {
		a.shape(now, key, streaming)
		b.untold = append(b.untold, evidence.Spent{Client: client, Budget: budget, Question: key, Streaming: streaming})
	}
	return true
}

func (a *account) shape(now clock.Time, question uint64, streaming float64) {
	a.streaming += streaming - a.shaping[question].streaming
	a.shaping[question] = shaping{streaming, now}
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
	a := p.budgets.topUp(now, s.Client, s.Budget)
	if a.balance -= s.Cost; s.Question != 0 {
		a.shape(now, s.Question, s.Streaming)
	}
}

// Budgets are those that this planner keeps in step with its peers'. The site replica's serve the whole server.
func (p *Planner) Budgets() *Budgets { return p.budgets }
