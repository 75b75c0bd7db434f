// Package share divides a server's time and memory fairly between its callers, with no settings.
//
// The Gate admits queries by the time that they are measured to take. The Limiter bounds memory, and paces the work that would hold a core
// for long before it could be measured: long replies, large tables and searches for sensors.
//
// That work is charged to its caller as a debt. The server's capacity pays debts off: equally between the owners
// that have any, by their weights, and within an owner equally between names. This is generalized processor
// sharing (Parekh and Gallager, 1993), kept only as accounts. Work may start when that ideal server would be
// about to start it. So a caller that uses less than its share never waits, one that uses more is paced, and
// what would wait too long is known on arrival. No debt outlasts the wait that its caller accepted, so an overload ends with its cause.
package share

import (
	"sync"
	"time"

	"halden.example/bracket/internal/base/cores"
	"halden.example/bracket/internal/model/clock"
)

const (
	// payEvery keeps the cost of paying small when thousands are in debt.
	payEvery = 2 * time.Millisecond
	// Brief work may start this far ahead of its turn, so that callers who ask in lockstep do not wait.
	// Lengthy work may not, since everything else would queue behind it for a core.
	briefLead, lengthyLead = 100 * time.Millisecond, 5 * time.Millisecond
	// lengthyFactor leaves half the capacity free when only lengthy work wants it, for the same reason.
	lengthyFactor = 2
)

// Caller says whose work it is.
type Caller struct {
	// Owner is a token, or an address where there are no tokens.
	Owner string
	// Rank is the owner's priority: -1, 0 or 1. Each step doubles its weight.
	Rank int
	// Name is the caller's own choice, or else its connection's.
	Name string
}

func (c *Caller) weight() int { return 1 << (c.Rank + 1) }

// Kind is a sort of work. Each has its own account under a name, so that it does not delay even that caller's other work.
type Kind int

// All but Brief are lengthy: they keep a core for long enough to hold others up.
const (
	Brief Kind = iota
	LongReply
	// Search is finding a selector's sensors, and Tables is making a question's own.
	Search
	Tables
)

// Work is one request for the server's time and memory.
type Work struct {
	Caller
	Cost time.Duration
	Kind Kind
	// Memory is held until Release, in the unit of the limiter's own.
	Memory int
}

func (w *Work) charge() time.Duration {
	if w.Kind != Brief {
		return lengthyFactor * w.Cost
	}
	return w.Cost
}

// Limiter is safe for concurrent use. It is told the time.
type Limiter struct {
	cores  float64
	memory int

	mu     sync.Mutex
	root   node
	paidAt clock.Time
}

// ForThisMachine leaves two fifths of the cores for the field and the other servers.
// A unit of memory is about what one small query holds.
func ForThisMachine() *Limiter { return ForCores(cores.Count()) }

// ForCores is ForThisMachine for one that has so many.
func ForCores(count int) *Limiter { return NewLimiter(coresFor(count, 1), 1<<16) }

// coresFor gives each partition three at most. More would not help, since one goroutine plans for it.
func coresFor(cores, partitions int) float64 {
	return min(0.6*float64(cores), 3*float64(partitions))
}

// SetPartitions is for a limiter from ForThisMachine.
func (l *Limiter) SetPartitions(count int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.cores = coresFor(cores.Count(), count)
}

// NewLimiter shares out that many cores, and that much memory.
func NewLimiter(cores float64, memory int) *Limiter {
	return &Limiter{cores: cores, memory: memory, root: node{children: map[nodeKey]*node{}}}
}

// Admit returns how long the work must wait before it starts. If that is over patience, or its caller
// holds too much memory already, it reports false and charges nothing.
func (l *Limiter) Admit(now clock.Time, w *Work, patience time.Duration) (wait time.Duration, ok bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pay(now)
	account, cost, lead := l.account(w), w.charge(), briefLead
	if w.Kind != Brief {
		lead = lengthyLead
	}
	wait = max(0, time.Duration(float64(account.paidBeforeClear(cost)-cost)/l.cores)-lead)
	if wait > patience || w.Memory > 0 && account.held+w.Memory > l.room(account.parent) {
		account.closeIfUnused()
		return 0, false
	}
	account.add(cost, w.Memory)
	return wait, true
}

// LengthyWorkIn is how much lengthy work one goroutine may do in that time, if nobody else wants any.
func (l *Limiter) LengthyWorkIn(d time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return min(d, time.Duration(float64(d)*l.cores/lengthyFactor))
}

// Release frees the memory of work that was admitted.
func (l *Limiter) Release(w *Work) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.account(w).add(0, -w.Memory)
}

// Held is the memory of all work that has not been released.
func (l *Limiter) Held() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.root.held
}

func (l *Limiter) account(w *Work) *node {
	return child(child(&l.root, nodeKey{w.Owner, w.Rank}, w.weight()), nodeKey{w.Name, int(w.Kind)}, 1)
}

// room is the most that one of an owner's names may hold. It shrinks with what is free, so there is
// always some for a newcomer (Choudhury and Hahne, 1998). One name of normal priority can fill half.
func (l *Limiter) room(owner *node) int {
	return owner.weight*(l.memory-l.root.held) - owner.held
}

func (l *Limiter) pay(now clock.Time) {
	if l.root.debt == 0 {
		l.paidAt = now
	} else if passed := now.Sub(l.paidAt); passed >= payEvery {
		l.root.pay(min(l.root.debt, time.Duration(float64(passed)*l.cores)))
		l.paidAt = now
	}
}
