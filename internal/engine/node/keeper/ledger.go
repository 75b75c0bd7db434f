package keeper

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
)

const (
	// keptLedgers is enough to find the one that another server's update starts from.
	keptLedgers = 8
	// announcePatience is how long a peer's announcement may take to become stable, before this server makes its own.
	announcePatience = 200 * time.Millisecond
	askLedgerAgain   = time.Second
)

// ledgers is the revisions of the ledger that this server knows to be committed.
//
// The log reaches each server in its own time, and never reaches one whose disk is full. So a revision is also announced in
// a stream, and is in force once that is stable. Any later barrier then brings it, and no server denies what another has shown.
type ledgers struct {
	// ledger is the one in force. fromLog is the latest that this server's own log has given.
	ledger, fromLog *breach.Ledger
	// known is in the order of their revisions.
	known []*breach.Ledger
	// These are the highest revisions announced: in a stable batch, by this server, and by any other as of heardAt.
	stableRevision, ownRevision, heardRevision uint64
	heardAt, askedLedgerAt                     clock.Time
	// wholeWanted says that a peer has asked for all of the ledger.
	wholeWanted bool
}

// SetLedger takes the registry's latest. Call it before SetMembers with the same state of the log.
func (k *Keeper) SetLedger(l *breach.Ledger) {
	if l != k.fromLog {
		k.fromLog = l
		k.Know(l)
	}
}

// Ledger is the one in force.
func (l *ledgers) Ledger() *breach.Ledger { return l.ledger }

// StableRevision is the highest that a stable batch has announced.
func (l *ledgers) StableRevision() uint64 { return l.stableRevision }

func (l *ledgers) search(revision uint64) (int, bool) {
	return slices.BinarySearchFunc(l.known, revision, func(l *breach.Ledger, revision uint64) int { return cmp.Compare(l.Revision, revision) })
}

// Know takes a revision that is committed.
func (l *ledgers) Know(ledger *breach.Ledger) {
	if i, found := l.search(ledger.Revision); !found {
		l.known = slices.Insert(l.known, i, ledger)
		l.known = slices.Delete(l.known, 0, max(0, len(l.known)-keptLedgers))
	}
}

// find returns nil for a revision that is not known.
func (l *ledgers) find(revision uint64) *breach.Ledger {
	switch i, found := l.search(revision); {
	case found:
		return l.known[i]
	case revision == l.ledger.Revision:
		return l.ledger
	case revision == 0:
		return &breach.Ledger{}
	}
	return nil
}

func (l *ledgers) takeUpdate(u *breach.Update) {
	if from := l.find(u.From); from != nil && l.find(u.To) == nil {
		l.Know(from.Updated(u))
	}
}

// HearOfLedger takes a peer's batch as soon as it is held.
func (k *Keeper) HearOfLedger(b *evidence.Batch) {
	if k.wholeWanted = k.wholeWanted || b.WantsLedger; b.Ledger != nil && b.Ledger.To > k.heardRevision {
		k.heardRevision, k.heardAt = b.Ledger.To, k.now()
		k.takeUpdate(b.Ledger)
	}
}

// TakeStable takes the announcement of a stable batch, or nil.
func (l *ledgers) TakeStable(u *breach.Update) {
	if u != nil {
		l.takeUpdate(u)
		l.stableRevision = max(l.stableRevision, u.To)
	}
}

// AwaitsLedger reports whether the store has another revision than the servers have agreed on.
func (l *ledgers) AwaitsLedger() bool { return l.ledger.Revision != l.stableRevision }

// RestartLedgers is for a new replica. Its store starts from this server's own log, which may have been replaced by one from old disks.
func (k *Keeper) RestartLedgers() {
	last := k.ledger
	later, _ := k.search(last.Revision + 1)
	if k.isSite() {
		k.recalled = slices.Concat(k.recalled, []*breach.Ledger{last}, k.known[later:], []*breach.Ledger{{Inventory: k.node.Version(), Breaches: k.unlogged.breaches.Breaches}})
		k.unlogged = unlogged{breaches: &breach.Ledger{}, ends: k.unlogged.ends, proposedAt: -clock.Never}
	}
	if k.ledgers = (ledgers{ledger: k.fromLog, fromLog: k.fromLog, known: []*breach.Ledger{k.fromLog}}); k.store() != nil {
		k.store().TakeLogged(k.now(), k.ledger.Since(last).Changed)
	}
}

// announceable is the latest ledger that may be put in force.
func (k *Keeper) announceable() *breach.Ledger {
	later := len(k.known)
	if !k.isSite() {
		later, _ = k.search(k.site.stableRevision + 1)
	}
	if later == 0 {
		return &breach.Ledger{}
	}
	return k.known[later-1]
}

// AgreeOnLedger puts the revision that is stable in force, and announces a later one.
func (k *Keeper) AgreeOnLedger() {
	usable := func(l *breach.Ledger) bool { return l != nil && l.Inventory <= k.node.Version() }
	stable := k.find(k.stableRevision)
	if k.stableRevision > k.ledger.Revision && usable(stable) {
		for _, sensor := range k.store().TakeLogged(k.now(), stable.Since(k.ledger).Changed) {
			k.node.Alarm(k.store().Inventory.ID(sensor), "changed faster than its max_rate, which is no longer trusted")
		}
		k.ledger = stable
		k.node.Logged()
	}
	if !k.node.Replica().Live() {
		return
	}
	if k.stableRevision > k.ledger.Revision && stable == nil && k.now().Sub(k.askedLedgerAt) >= askLedgerAgain {
		k.askedLedgerAt = k.now()
		k.node.Append(&evidence.Batch{WantsLedger: true})
	}
	if k.wholeWanted && !k.AwaitsLedger() {
		k.wholeWanted = false
		k.node.Append(&evidence.Batch{Ledger: k.ledger.Since(&breach.Ledger{})})
	}
	announced := max(k.stableRevision, k.ownRevision)
	if k.now().Sub(k.heardAt) < announcePatience {
		announced = max(announced, k.heardRevision)
	}
	if latest := k.announceable(); latest.Revision > announced && usable(latest) {
		k.ownRevision = latest.Revision
		k.node.Append(&evidence.Batch{Ledger: latest.Since(k.ledger)})
	}
}
