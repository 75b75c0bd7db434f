package node

import (
	"time"

	"halden.example/bracket/internal/engine/gateway"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// Status is what the rest of a server may know of its node, as of one tick. It is never changed, so its parts agree.
type Status struct {
	At clock.Time
	// Catalog is of the inventory that queries are answered from, and Stretched is its sensors that are out of range.
	Catalog   *query.Catalog
	Stretched *query.Stretched
	// Excursions has the same by slice, if the site is split.
	Excursions *Excursions
	// These are what the node's methods of the same names gave.
	Ready, Answering, ConfirmsInventory, Removed bool
	BarrierAt                                    clock.Time
	// Apart says that the servers are far from each other. Vague says that this one is just back, and knows less than the others.
	Apart, Vague bool
	// Copying says that it is copying a peer's evidence, or waiting for its turn to.
	Copying bool
	// Trip is the quickest round trip to a majority of late.
	Trip time.Duration
	// Overhears says that the node wants to know the time in the messages to other partitions.
	Overhears bool
	// MajorityAt is when a majority of the servers last answered this one, which need not have caught up.
	MajorityAt clock.Time
	// Lost adds up the proven stops of this server's clock, each as an hour at most.
	Lost time.Duration
	// Watch is what the node's witnesses say of this server's clock. Readings can span a change of those.
	Watch    clock.Watch
	Readings gateway.Readings
	// Alone says that the node passes barriers by itself. WantedCheck is when it then needs the clock checked.
	Alone       bool
	WantedCheck clock.Time
	lead        lead
}

// Status is to be called after each tick. last is the one before, or nil.
func (n *Node) Status(now clock.Time, last *Status) *Status {
	s := &Status{
		At: now, Catalog: n.Grid.Site, Stretched: n.Stretched(), Ready: n.Ready(now), Answering: n.Answering(now),
		ConfirmsInventory: n.ConfirmsInventory(now), Removed: n.Removed(), BarrierAt: n.BarrierAt(), MajorityAt: -clock.Never, Lost: n.lostTime,
		Watch: n.testimony.Watch(), Readings: n.gateway.Readings(), Trip: n.trip(), Apart: n.apart(), Vague: n.vague(now), Copying: n.isCopying(now),
		Alone: n.replica != nil && n.replica.Alone(), WantedCheck: n.wantedCheck(), Excursions: n.Excursions(), lead: n.lead(),
	}
	s.Overhears = s.Alone || n.gateway.SeeksNeighbour(now)
	if n.replica != nil && n.replica.InTouch(now, outOfTouch) {
		s.MajorityAt = now
	} else if last != nil {
		s.MajorityAt = last.MajorityAt
	}
	return s
}

// FieldIsWitness reports whether the server is alone, and has its clock checked by field processes on other machines.
func (s *Status) FieldIsWitness() bool { return s.Alone && s.lead.remoteWitness }
