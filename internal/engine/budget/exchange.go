package budget

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// Standing is how far this server's stream has been exchanged with the others', as in replica.Spread.
type Standing struct {
	Exchanged    uint64
	WithMajority uint64
	Servers      int
	Whole        bool
}

// standingLife is how soon the others may go on without a server that has stalled.
const standingLife = 40 * time.Millisecond

// notice is a change to an account, which the other servers must hear of.
type notice struct {
	evidence.Spent
	account *Account
	// entry is where this server's stream has it, or zero until it is told.
	entry uint64
	// unclaimed says that it counts in its account's unheard.
	unclaimed bool
	// heard says that the others have it, and that this server has all that they told before.
	heard bool
}

// exchange is the notices that have yet to be heard.
type exchange struct {
	notices    []*notice
	standing   Standing
	standingAt clock.Time
}

func (a *Account) announce(s evidence.Spent) *notice {
	s.Client, s.Budget = a.client, a.budget
	n := &notice{Spent: s, account: a}
	a.all.notices = append(a.all.notices, n)
	return n
}

// share is how much of what is left this server may use before the others hear of it.
// One that is out of touch with any gets none, since a claim does not wait for it.
func (e *exchange) share(now clock.Time) float64 {
	switch {
	case e.standing.Servers <= 1:
		return 1
	case e.standing.Whole && now.Sub(e.standingAt) < standingLife:
		return 1 / float64(e.standing.Servers)
	}
	return 0
}

// Tell returns what must go into the given entry of this server's stream.
func (b *Accounts) Tell(entry uint64) (told []evidence.Spent) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, n := range b.notices {
		if n.entry == 0 {
			n.entry, told = entry, append(told, n.Spent)
		}
	}
	return told
}

// Retell is for a new stream. What the last may not have delivered is told again, since too much is the safer error.
func (b *Accounts) Retell() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, n := range b.notices {
		n.entry = 0
	}
}

// Hear takes what another server told at some time. yields says that its claims give way to this server's.
func (b *Accounts) Hear(at clock.Time, told []evidence.Spent, yields bool) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, s := range told {
		a := b.of(at, s.Client, s.Budget)
		if a.balance, a.reserve = a.balance-s.Cost, a.reserve-s.Reserved; s.Question != 0 {
			a.noteQuestion(at, s.Question, s.Streaming)
		}
		for _, c := range b.claims {
			if yields && c.account == a {
				c.yielding += s.Cost
			}
		}
	}
}

// Settle decides the claims that it can. Hear must have had all that the standing counts as held.
func (b *Accounts) Settle(now clock.Time, standing Standing) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.standing, b.standingAt = standing, now
	b.notices = slices.DeleteFunc(b.notices, func(n *notice) bool {
		if n.heard = n.entry != 0 && n.entry <= standing.Exchanged; n.heard && n.unclaimed {
			n.account.unheard -= n.Cost
		}
		return n.heard
	})
	b.claims = slices.DeleteFunc(b.claims, func(c *Claim) bool { return c.settle(now) })
}
