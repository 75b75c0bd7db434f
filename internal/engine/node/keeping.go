package node

import (
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/node/keeper"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
)

// This file joins a node to its keeper, whose methods of the same names say what each of these does.

// MaxAmendment is the size of the largest.
const MaxAmendment = keeper.MaxAmendment

type (
	// Findings is what one store has for the whole site.
	Findings = keeper.Findings
	// Excursions is the sensors of a split site that are known to be out of range.
	Excursions = keeper.Excursions
)

// SetLedger takes the registry's latest. Call it before SetMembers with the same state of the log.
func (n *Node) SetLedger(l *breach.Ledger) { n.keeper.SetLedger(l) }

// SetRecalled takes ledgers that this server held before.
func (n *Node) SetRecalled(ledgers ...*breach.Ledger) { n.keeper.SetRecalled(ledgers) }

// SetLagging takes the partitions that may have yet to take the sensors that moved to them.
func (n *Node) SetLagging(partitions []uint64) { n.keeper.SetLagging(partitions) }

// OwesTheLog reports whether this server may know more of breaches than the log does.
func (n *Node) OwesTheLog(now clock.Time) bool { return n.keeper.OwesTheLog(now) }

// Stretched is the sensors that are known to be out of range.
func (n *Node) Stretched() *query.Stretched { return n.keeper.Stretched() }

// Excursions is nil unless this is the node of a split site.
func (n *Node) Excursions() *Excursions { return n.keeper.Excursions() }

// Unlogged is the breaches that the ledger lacks.
func (n *Node) Unlogged() []breach.Breach { return n.keeper.Unlogged() }

// TakeFindings is nil unless a partition's node has something for the site's to Learn.
func (n *Node) TakeFindings() *Findings { return n.keeper.TakeFindings() }

// Learn gives the site's node the findings of any node on this server.
func (n *Node) Learn(now clock.Time, f *Findings) {
	n.now = now
	n.keeper.Learn(f)
}

// Foresee gives the site what must not be lost when a later inventory moves this node's sensors. The grid is nil if that lacks its partition.
func (n *Node) Foresee(now clock.Time, site *query.Catalog, grid *Grid) {
	e := &evidence.Edition{Site: site.Site()}
	if n.store == nil || grid != nil && grid.layout.ID == n.store.Layout.ID {
		return
	} else if grid != nil {
		e.Slice, e.Layout = grid.Catalog.Inventory(), grid.layout
	}
	n.keeper.Foresee(now, e, !n.Ready(now) || n.awayAt != clock.Never)
}

// tendBreaches asks for the values that would end excursions, and for those that a false rate or limit can no longer stand in for.
func (n *Node) tendBreaches() {
	perhapsBack := n.store.Review(n.now)
	if !n.Ready(n.now) {
		return
	}
	// Every server asks, since one may know of an excursion that the others saw end.
	for _, sensor := range perhapsBack {
		n.planner.Prober.Renew(n.now, sensor)
	}
	for sensor := range n.store.Unbounded {
		if n.gateway.Holds(n.store.StationOf(sensor)) {
			n.planner.Prober.ReadEachPeriod(n.now, sensor)
		}
	}
}

// kept is a node as its keeper sees it.
type kept struct{ n *Node }

func (k kept) Now() clock.Time                { return k.n.now }
func (k kept) Store() *evidence.Store         { return k.n.store }
func (k kept) Replica() *replica.Replica      { return k.n.replica }
func (k kept) Site() *inventory.Site          { return k.n.Grid.Site.Site() }
func (k kept) Version() uint64                { return k.n.Grid.Version }
func (k kept) Era() uint64                    { return k.n.era }
func (k kept) Ready(now clock.Time) bool      { return k.n.Ready(now) }
func (k kept) Serving(server int) bool        { return k.n.Serving(k.n.now, server) }
func (k kept) Amend(a *breach.Amendment) bool { return k.n.Out.Amend(a) }
func (k kept) Append(b *evidence.Batch)       { k.n.append(b) }
func (k kept) Logged()                        { k.n.gateway.AcknowledgeLogged(k.n.now) }
func (k kept) Alarm(name, text string)        { k.n.Out.Alarm(name, text) }

func (k kept) PassOn(server int, a *breach.Amendment) {
	k.n.Out.ToPeer(server, &Message{Amendment: a})
}

func (k kept) TellUnlogged(server int, a *breach.Amendment) {
	k.n.Out.ToPeer(server, &Message{Amendment: a, Era: k.n.era})
}

func (k kept) TellTraces(server int, traces []evidence.Trace, tracedAt clock.Time) {
	k.n.Out.ToPeer(server, &Message{Departing: traces, TracedAt: tracedAt, Era: k.n.era})
}

func (k kept) AskTraces(server, from int) {
	k.n.Out.ToPeer(server, &Message{Recollect: &Recollect{From: from}})
}
