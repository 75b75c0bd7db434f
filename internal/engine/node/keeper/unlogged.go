package keeper

import (
	"slices"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
)

// A breach may be known where its sensor's evidence is not: to a partition that is lost, or that the sensor has left, or to one server's old disk.
// The site's node keeps all those until the ledger in force has them. It proposes them, and tells the other servers, which needs no disk.
// Meanwhile every store and every stand-in leaves that side of the sensor open.

// unlogged is what the site's node knows and the ledger lacks.
type unlogged struct {
	// breaches is no revision of any log. It is never nil.
	breaches *breach.Ledger
	// ends were recalled from an earlier log.
	ends []breach.End
	// Both were last compared with these.
	ledger, fromLog *breach.Ledger
	edition         edition
	// They were last proposed at proposedAt, up to breach next. news says that they, or the ledger, have changed since.
	proposedAt clock.Time
	next       int
	news       bool
}

func (u *unlogged) empty() bool { return len(u.breaches.Breaches)+len(u.ends) == 0 }

// knownUnlogged is the site's, whichever node this is.
func (k *Keeper) knownUnlogged() *breach.Ledger {
	if k.site.unlogged != nil {
		return k.site.unlogged
	}
	return k.unlogged.breaches
}

// Unlogged is the breaches that the site's node knows of, and that the ledger lacks. A sensor may be listed twice.
func (k *Keeper) Unlogged() []breach.Breach {
	if k.store() == nil {
		return nil
	}
	return slices.Concat(k.unlogged.breaches.Breaches, k.store().Unlogged())
}

// lacking leaves out what the ledger in force has, what the log knows to be over, and what edits have mended.
func (k *Keeper) lacking(some []breach.Breach) []breach.Breach {
	l := &breach.Ledger{Inventory: k.node.Version(), Breaches: some}
	if k.fromLog.Revision <= k.ledger.Revision {
		l.Breaches = k.fromLog.Lacking(l).Breaches
	}
	return slices.DeleteFunc(k.ledger.Lacking(l).Under(k.node.Site()).Breaches, breach.Breach.Empty)
}

// learn takes breaches, and the ends of some that were never logged. It returns those of each that were news.
func (k *Keeper) learn(a *breach.Amendment) *breach.Amendment {
	u := &k.unlogged
	news := u.breaches.Lacking(&breach.Ledger{Breaches: k.lacking(a.Breaches)})
	news.Ends = slices.DeleteFunc(slices.Clone(a.Ends), func(end breach.End) bool { return !end.At.Ends(u.breaches.Find(end.Key).Stretch) })
	if u.empty() {
		u.proposedAt = k.now() // The store that found it has most likely just done so.
	}
	if next := u.breaches.Amended(news); next != u.breaches {
		u.breaches, u.news = &breach.Ledger{Breaches: next.Breaches}, true
	}
	return news
}

// HearUnlogged takes another server's. Its ends may be recalled ones, which are for the log.
func (k *Keeper) HearUnlogged(a *breach.Amendment) {
	k.learn(a)
	if slices.ContainsFunc(a.Ends, k.endsLogged) {
		k.node.Amend(&breach.Amendment{Ends: a.Ends})
	}
}

func (k *Keeper) endsLogged(end breach.End) bool { return end.At.Ends(k.ledger.Find(end.Key).Stretch) }

// takeRecalled compares this server's earlier ledgers with the log, once there is an inventory.
func (k *Keeper) takeRecalled() {
	if len(k.recalled) == 0 || k.node.Site().Size() == 0 {
		return
	}
	recalled := k.fromLog
	for _, l := range k.recalled {
		recalled = recalled.Merged(l)
	}
	lost := k.fromLog.Lacking(recalled)
	for i, b := range lost.Breaches {
		// After a rollback of the inventory, no value could end a stretch of a later version.
		if b.Stretch != nil && b.Stretch.At.Inventory > k.node.Version() {
			lost.Breaches[i].Stretch = new(*b.Stretch)
			lost.Breaches[i].Stretch.At.Inventory = k.node.Version()
		}
	}
	k.recalled, k.unlogged.ends = nil, append(k.unlogged.ends, lost.Ends...)
	// A source may have been respelt while this server was away.
	lost.Breaches = append(lost.Breaches, breach.Carried(lost.Breaches, k.node.Site())...)
	k.Learn(&Findings{Amendment: breach.Amendment{Breaches: lost.Breaches}})
}

// tendUnlogged drops what the ledger has taken, and proposes the rest.
func (k *Keeper) tendUnlogged() {
	u := &k.unlogged
	if k.takeRecalled(); u.empty() {
		return
	}
	if u.ledger != k.ledger || u.fromLog != k.fromLog || u.edition != k.edition() {
		k.dropLogged()
	}
	if since := k.now().Sub(u.proposedAt); u.empty() || since < amendEvery || since < amendAgain && !u.news {
		return
	}
	// While nothing can be stored, all must still have their turn to be told.
	if u.next >= len(u.breaches.Breaches) {
		u.next = 0
	}
	part := k.ledger.Restated(firstPart(&breach.Amendment{Ends: u.ends, Breaches: u.breaches.Breaches[u.next:]}))
	u.proposedAt, u.next, u.news = k.now(), u.next+len(part.Breaches), false
	k.node.Amend(part)
	k.tellOthers(part)
}

func (k *Keeper) dropLogged() {
	u := &k.unlogged
	// A server whose disk is full learns that an excursion is over only by its leaving the ledger.
	left := slices.DeleteFunc(k.lacking(u.breaches.Breaches), func(b breach.Breach) bool {
		if b.Rate != nil || u.ledger == nil || k.ledger.Find(b.Key).Stretch != nil {
			return false
		}
		return u.ledger.Find(b.Key).Stretch.Outlasts(b.Stretch)
	})
	if !slices.Equal(left, u.breaches.Breaches) {
		u.breaches, u.next = &breach.Ledger{Breaches: left}, 0
	}
	u.ends = slices.DeleteFunc(slices.Clone(u.ends), func(end breach.End) bool { return !k.endsLogged(end) })
	u.ledger, u.fromLog, u.edition, u.news = k.ledger, k.fromLog, k.edition(), true
}

func (k *Keeper) tellOthers(a *breach.Amendment) {
	for server := range k.others {
		k.node.TellUnlogged(server, a)
	}
}

// TakeCopied takes what the last part of a copy tells: the revision that is stable, and the breaches that it lacks.
func (k *Keeper) TakeCopied(stableRevision uint64, unlogged []breach.Breach) {
	k.stableRevision = max(k.stableRevision, stableRevision)
	if k.store().Recall(unlogged); k.isSite() {
		k.learn(&breach.Amendment{Breaches: unlogged})
	}
}

// TakeEdited takes the ledger that came with the version that is now in force, or nil.
// An edit or a restore brings breaches with its inventory, and the servers agree on the two apart.
func (k *Keeper) TakeEdited(l *breach.Ledger) {
	if l != nil && l.Revision > k.ledger.Revision {
		k.learn(k.ledger.Lacking(l))
	}
}

// CarryBreaches keeps what this server knows of the sources that the new version has respelt.
// At level 1 the log keeps only what its leader saw before the edit, and an older leader's keeps nothing.
func (k *Keeper) CarryBreaches() {
	known := slices.Concat(k.ledger.Breaches, k.Unlogged())
	k.Learn(&Findings{Amendment: breach.Amendment{Breaches: breach.Carried(known, k.node.Site())}})
}

// SetRecalled takes ledgers that this server held before, whose breaches the cluster may have lost. They wait for an inventory.
func (k *Keeper) SetRecalled(ledgers []*breach.Ledger) { k.recalled = ledgers }

// firstPart is as much of an amendment as fits one entry.
func firstPart(a *breach.Amendment) *breach.Amendment {
	part, room := new(breach.Amendment), amendmentRoom
	for i := 0; i < len(a.Breaches) && room > 0; i++ {
		part.Breaches, room = append(part.Breaches, a.Breaches[i]), room-a.Breaches[i].Msgsize()
	}
	for i := 0; i < len(a.Ends) && room > 0; i++ {
		part.Ends, room = append(part.Ends, a.Ends[i]), room-a.Ends[i].Msgsize()
	}
	return part
}
