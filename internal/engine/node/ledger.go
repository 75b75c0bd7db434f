package node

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
func (n *Node) SetLedger(l *breach.Ledger) {
	if l != n.fromLog {
		n.fromLog = l
		n.know(l)
	}
}

func (l *ledgers) search(revision uint64) (int, bool) {
	return slices.BinarySearchFunc(l.known, revision, func(l *breach.Ledger, revision uint64) int { return cmp.Compare(l.Revision, revision) })
}

func (l *ledgers) know(ledger *breach.Ledger) {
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
		l.know(from.Updated(u))
	}
}

// hearOfLedger takes a peer's batch as soon as it is held.
func (n *Node) hearOfLedger(b *evidence.Batch) {
	if n.wholeWanted = n.wholeWanted || b.WantsLedger; b.Ledger != nil && b.Ledger.To > n.heardRevision {
		n.heardRevision, n.heardAt = b.Ledger.To, n.now
		n.takeUpdate(b.Ledger)
	}
}

func (l *ledgers) takeStable(u *breach.Update) {
	if u != nil {
		l.takeUpdate(u)
		l.stableRevision = max(l.stableRevision, u.To)
	}
}

// awaitsLedger reports whether the store has another revision than the servers have agreed on.
func (l *ledgers) awaitsLedger() bool { return l.ledger.Revision != l.stableRevision }

// restartLedgers is for a new replica. Its store starts from this server's own log, which may have been replaced by one from old disks.
func (n *Node) restartLedgers() {
	last := n.ledger
	later, _ := n.search(last.Revision + 1)
	if n.isSite() {
		n.Recalled = slices.Concat(n.Recalled, []*breach.Ledger{last}, n.known[later:], []*breach.Ledger{{Inventory: n.Grid.Version, Breaches: n.unlogged.breaches.Breaches}})
		n.unlogged = unlogged{breaches: &breach.Ledger{}, ends: n.unlogged.ends, proposedAt: -clock.Never}
	}
	if n.ledgers = (ledgers{ledger: n.fromLog, fromLog: n.fromLog, known: []*breach.Ledger{n.fromLog}}); n.store != nil {
		n.store.TakeLogged(n.now, n.ledger.Since(last).Changed)
	}
}

// agreeOnLedger puts the revision that is stable in force, and announces a later one.
func (n *Node) agreeOnLedger() {
	usable := func(l *breach.Ledger) bool { return l != nil && l.Inventory <= n.Grid.Version }
	stable := n.find(n.stableRevision)
	if n.stableRevision > n.ledger.Revision && usable(stable) {
		for _, sensor := range n.store.TakeLogged(n.now, stable.Since(n.ledger).Changed) {
			n.Out.Alarm(n.store.Inventory.ID(sensor), "changed faster than its max_rate, which is no longer trusted")
		}
		n.ledger = stable
		n.gateway.AcknowledgeLogged(n.now)
	}
	if !n.replica.Live() {
		return
	}
	if n.stableRevision > n.ledger.Revision && stable == nil && n.now.Sub(n.askedLedgerAt) >= askLedgerAgain {
		n.askedLedgerAt = n.now
		n.append(&evidence.Batch{WantsLedger: true})
	}
	if n.wholeWanted && !n.awaitsLedger() {
		n.wholeWanted = false
		n.append(&evidence.Batch{Ledger: n.ledger.Since(&breach.Ledger{})})
	}
	announced := max(n.stableRevision, n.ownRevision)
	if n.now.Sub(n.heardAt) < announcePatience {
		announced = max(announced, n.heardRevision)
	}
	if latest := n.announceable(); latest.Revision > announced && usable(latest) {
		n.ownRevision = latest.Revision
		n.append(&evidence.Batch{Ledger: latest.Since(n.ledger)})
	}
}
