package keeper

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

// Amend proposes what the ledger lacks. The registry's leader has nearly always seen the same frames,
// so another server passes its own amendment on only once that has had time to act.
func (k *Keeper) Amend() {
	a := &k.amending
	gap, withEnds := amendEvery, k.now() >= a.endsAt
	if a.amended != k.ledger.Revision {
		a.owingSince = k.now()
	} else if a.owing {
		gap = amendAgain
	}
	if !k.store().MayOweTheLog && !withEnds || k.now().Sub(a.amendedAt) < gap || !k.node.Ready(k.now()) || k.AwaitsLedger() {
		return
	}
	amendment := k.store().Amendment(amendmentRoom, withEnds)
	if withEnds && (amendment == nil || amendment.Msgsize() < amendmentRoom) {
		a.endsAt = k.now().Add(endsEvery)
	}
	if amendment == nil {
		if withEnds {
			a.owing, a.alarmed = false, false
		}
		return
	}
	if !a.owing {
		a.owing, a.owingSince, a.passedAt = true, k.now(), k.now()
	}
	amendment = k.ledger.Restated(amendment)
	if a.amendedAt, a.amended = k.now(), k.ledger.Revision; !k.node.Amend(amendment) && k.now().Sub(a.passedAt) >= amendAgain {
		a.passedAt = k.now()
		for server := range k.others {
			k.node.PassOn(server, amendment)
		}
	}
	if k.store().MayOweTheLog && !a.alarmed && k.now().Sub(a.owingSince) > unloggedAlarm {
		a.alarmed = true
		k.node.Alarm("", "a reading outside its limits, or a broken max_rate, cannot be stored: check the disks of the servers")
	}
}

// OwesTheLog reports whether this server may know of a breach, or of the end of one, that the log lacks.
func (k *Keeper) OwesTheLog(now clock.Time) bool {
	return len(k.recalled) > 0 || !k.unlogged.empty() || !k.node.Ready(now) || k.store().MayOweTheLog || k.store().OwesAnEnd()
}

// stretching is the store's excursions, as they were when it had made so many changes to limits.
type stretching struct {
	stretched *query.Stretched
	store     *evidence.Store
	inventory *inventory.Inventory
	changes   uint64
}

// Stretched is the sensors that are known to be out of range. It returns the same pointer until they change.
func (k *Keeper) Stretched() *query.Stretched {
	if x := k.Excursions(); x != nil {
		return x.joined
	}
	if s, was := k.store(), &k.stretching; s != nil && (was.store != s || was.inventory != s.Inventory || was.changes != s.Stretchings) {
		*was = stretching{s.Stretched(), s, s.Inventory, s.Stretchings}
	}
	return k.stretching.stretched
}
