package node

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
)

const (
	// MaxAmendment is the size of the largest, with room for the sensor that fills it.
	MaxAmendment, amendmentRoom = 256 << 10, 240 << 10
	// A storm adds at most one amendment to the log in amendEvery. One that has had no effect is repeated after amendAgain.
	amendEvery, amendAgain = 50 * time.Millisecond, 300 * time.Millisecond
	// No reply waits for an excursion's end, so those are gathered for endsEvery.
	endsEvery = 500 * time.Millisecond
	// An operator is told of breaches that the log has not taken for unloggedAlarm.
	unloggedAlarm = 5 * time.Second
)

// amending is this server's attempts to have the log hold what it has seen.
type amending struct {
	// amendedAt is the last attempt, which was made to the ledger of revision amended.
	amendedAt, endsAt clock.Time
	amended           uint64
	// While owing, it has had something to add since owingSince, and last passed that to the others at passedAt.
	owing, alarmed       bool
	owingSince, passedAt clock.Time
}

// amend proposes what the ledger lacks. The registry's leader has nearly always seen the same frames,
// so another server passes its own amendment on only once that has had time to act.
func (n *Node) amend() {
	a := &n.amending
	gap, withEnds := amendEvery, n.now >= a.endsAt
	if a.amended != n.ledger.Revision {
		a.owingSince = n.now
	} else if a.owing {
		gap = amendAgain
	}
	if !n.store.MayOweTheLog && !withEnds || n.now.Sub(a.amendedAt) < gap || !n.Ready(n.now) || n.awaitsLedger() {
		return
	}
	amendment := n.store.Amendment(amendmentRoom, withEnds)
	if withEnds && (amendment == nil || amendment.Msgsize() < amendmentRoom) {
		a.endsAt = n.now.Add(endsEvery)
	}
	if amendment == nil {
		if withEnds {
			a.owing, a.alarmed = false, false
		}
		return
	}
	if !a.owing {
		a.owing, a.owingSince, a.passedAt = true, n.now, n.now
	}
	amendment = n.ledger.Restated(amendment)
	if a.amendedAt, a.amended = n.now, n.ledger.Revision; !n.Out.Amend(amendment) && n.now.Sub(a.passedAt) >= amendAgain {
		a.passedAt = n.now
		n.toOthers(Message{Amendment: amendment})
	}
	if n.store.MayOweTheLog && !a.alarmed && n.now.Sub(a.owingSince) > unloggedAlarm {
		a.alarmed = true
		n.Out.Alarm("", "a reading outside its limits, or a broken max_rate, cannot be stored: check the disks of the servers")
	}
}

func (n *Node) toOthers(m Message) {
	for _, server := range n.replica.Servers() {
		if server != n.Self {
			n.Out.ToPeer(server, new(m))
		}
	}
}

// OwesTheLog reports whether this server may know of a breach, or of the end of one, that the log lacks.
func (n *Node) OwesTheLog(now clock.Time) bool {
	return len(n.Recalled) > 0 || !n.unlogged.empty() || !n.Ready(now) || n.store.MayOweTheLog || n.store.OwesAnEnd()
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

// stretching is the store's excursions, as they were when it had made so many changes to limits.
type stretching struct {
	stretched *query.Stretched
	store     *evidence.Store
	inventory *inventory.Inventory
	changes   uint64
}

// Stretched is the sensors that are known to be out of range. It returns the same pointer until they change.
func (n *Node) Stretched() *query.Stretched {
	if x := n.Excursions(); x != nil {
		return x.joined
	}
	if s, was := n.store, &n.stretching; s != nil && (was.store != s || was.inventory != s.Inventory || was.changes != s.Stretchings) {
		*was = stretching{s.Stretched(), s, s.Inventory, s.Stretchings}
	}
	return n.stretching.stretched
}
