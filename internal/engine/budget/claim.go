package budget

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// grantLife is how long a query has to spend what it was granted.
const grantLife = 100 * time.Millisecond

// Outcome is how a Claim stands.
type Outcome uint8

// A claim is Pending until the other servers have heard of it.
const (
	Granted Outcome = iota
	Pending
	Denied
)

// Claim is what one query has taken out of an account, and not yet spent. A nil one has no limit.
type Claim struct {
	account *Account
	held    float64
	outcome Outcome
	// notice told of the latest part of held. It is nil while the claim is not among its Accounts' claims.
	notice *notice
	// What is held goes back at until.
	madeAt, until clock.Time
	// yielding is what has been taken since by the servers that give way to this one.
	yielding float64
}

// NewClaim returns one that holds nothing.
func (a *Account) NewClaim() *Claim {
	if a == nil {
		return nil
	}
	return &Claim{account: a}
}

// Pay spends a cost if it returns Granted. If it returns Pending, call it again once Outcome has changed, which is by giveUpAt.
// Costs that are given with the same now wait together.
func (c *Claim) Pay(now clock.Time, cost float64, giveUpAt clock.Time) Outcome {
	if c == nil || cost == 0 {
		return Granted
	}
	a, b := c.account, c.account.all
	b.mutex.Lock()
	defer b.mutex.Unlock()
	a.topUp(now)
	lacking := cost - c.held
	if c.outcome == Pending {
		lacking = cost
	}
	switch {
	case lacking <= 0:
		c.held -= cost
		return Granted
	case c.outcome == Pending && now != c.madeAt:
		return Pending
	case c.outcome == Denied || lacking > a.balance:
		return Denied
	case c.outcome == Granted && a.unheard+lacking <= (a.unheard+a.balance)*b.share(now):
		a.take(lacking).unclaimed = true
		a.unheard, c.held = a.unheard+lacking, 0
		return Granted
	}
	if c.notice == nil {
		b.claims = append(b.claims, c)
	}
	c.held, c.outcome, c.notice, c.madeAt, c.until, c.yielding = c.held+lacking, Pending, a.take(lacking), now, giveUpAt, 0
	return Pending
}

// Refund gives back a cost that was paid, and then not caused.
func (c *Claim) Refund(cost float64) {
	if c != nil {
		c.account.all.mutex.Lock()
		defer c.account.all.mutex.Unlock()
		c.account.take(-cost)
	}
}

// Outcome is that of the last cost that was Pending.
func (c *Claim) Outcome() Outcome {
	if c == nil {
		return Granted
	}
	c.account.all.mutex.Lock()
	defer c.account.all.mutex.Unlock()
	return c.outcome
}

// settle reports whether the claim has ended. It is granted only if the balance covers all the claims that are known.
func (c *Claim) settle(now clock.Time) (ended bool) {
	a := c.account
	a.topUp(now)
	heard := c.outcome == Pending && c.notice.heard
	if heard && a.balance >= 0 || c.outcome == Pending && c.needsOnlyAMajority() {
		c.outcome, c.until = Granted, now.Add(grantLife)
		return false
	}
	if outbid := heard && a.balance+c.yielding < 0; !outbid && now < c.until {
		return false
	}
	if c.held > 0 {
		a.take(-c.held)
	}
	if c.held, c.notice = 0, nil; c.outcome == Pending {
		c.outcome = Denied
	}
	return true
}

// needsOnlyAMajority reports whether a majority has heard of the claim, and it leaves the other servers their shares.
// Any claim of theirs must then meet it, and they can spend no more than that without one.
func (c *Claim) needsOnlyAMajority() bool {
	a, standing := c.account, c.account.all.standing
	minority := (standing.Servers - 1) / 2
	return c.notice.entry != 0 && c.notice.entry <= standing.WithMajority &&
		a.balance >= max(0, a.peak.highest())*float64(minority)/float64(standing.Servers)
}
