package desk

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// stuckAfter is how long an engine may go without a tick and still count as ready.
const stuckAfter = 400 * time.Millisecond

// Grounds is all that decides what a server may say to a request without evidence. Equal grounds give equal refusals.
//
// Physical limits, and the claim that a query names no sensor, are true only of the inventory in force.
// A lease on that is not enough, since a server whose clock has stood still takes an old lease for a running one.
// So it also takes a barrier that began after the request came.
type Grounds struct {
	Catalog *query.Catalog
	// Ready says that the engine is running and has caught up, and that a majority of the servers answers it.
	Ready bool

	stretched            *query.Stretched
	leased, afterBarrier bool
}

// Grounds returns those for a request that came at received.
func (d *Desk) Grounds(now, received clock.Time) Grounds {
	s := d.host.Status()
	age, member := now.Sub(s.At), !s.Removed && !d.host.Withdrawn()
	return Grounds{
		Catalog: s.Catalog, Ready: member && s.Answering && age < stuckAfter, stretched: s.Stretched,
		leased: member && s.ConfirmsInventory && age <= node.ConfirmedFor, afterBarrier: s.BarrierAt > received,
	}
}

// Ready is Grounds.Ready.
func (d *Desk) Ready(now clock.Time) bool { return d.Grounds(now, now).Ready }

// Withdrawn reports whether this server is no longer one of the cluster's.
func (d *Desk) Withdrawn() bool { return d.host.Status().Removed || d.host.Withdrawn() }

// Confirms reports whether that version of the inventory is known to have been in force since the request came.
func (g Grounds) Confirms(inventoryVersion uint64) bool {
	return g.leased && g.afterBarrier && inventoryVersion == g.Catalog.Version
}

// AwaitBarrier reports whether one could still give a refusal its bounds.
func (g Grounds) AwaitBarrier() bool { return g.Ready && !g.afterBarrier }

// AfterBarrier is what the grounds will be once one has passed, if nothing else changes.
func (g Grounds) AfterBarrier() Grounds {
	g.afterBarrier = true
	return g
}

// Unread is the refusal of a request whose text there is no time to read. Only a decision has no accuracy.
func (g Grounds) Unread(request *api.Request) *api.Reply {
	question := &query.Question{InventoryVersion: g.Catalog.Version}
	if !request.Accuracy.Given {
		question.Decision = new(query.Comparison)
	}
	return g.Refusal(question)
}

// Refusal is the reply to a query that the engine has not begun on.
func (g Grounds) Refusal(question *query.Question) *api.Reply {
	switch {
	case !g.Ready:
		return question.Unbounded(api.NoQuorum)
	case !question.Resolved() || !g.Confirms(question.InventoryVersion):
		return question.Unbounded(api.Overloaded)
	}
	return question.AtLimits(api.Overloaded, g.stretched)
}
