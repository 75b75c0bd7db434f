package node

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
	grid            *Grid
	// They were last proposed at proposedAt, up to breach next. news says that they, or the ledger, have changed since.
	proposedAt clock.Time
	next       int
	news       bool
}

func (u *unlogged) empty() bool { return len(u.breaches.Breaches)+len(u.ends) == 0 }

// knownUnlogged is the site's, whichever node this is.
func (n *Node) knownUnlogged() *breach.Ledger {
	if n.site.unlogged != nil {
		return n.site.unlogged
	}
	return n.unlogged.breaches
}

// Unlogged is the breaches that the site's node knows of, and that the ledger lacks. A sensor may be listed twice.
func (n *Node) Unlogged() []breach.Breach {
	if n.store == nil {
		return nil
	}
	return slices.Concat(n.unlogged.breaches.Breaches, n.store.Unlogged())
}

// lacking leaves out what the ledger in force has, what the log knows to be over, and what edits have mended.
func (n *Node) lacking(some []breach.Breach) []breach.Breach {
	l := &breach.Ledger{Inventory: n.Grid.Version, Breaches: some}
	if n.fromLog.Revision <= n.ledger.Revision {
		l.Breaches = n.fromLog.Lacking(l).Breaches
	}
	return slices.DeleteFunc(n.ledger.Lacking(l).Under(n.Grid.Site.Site()).Breaches, breach.Breach.Empty)
}

// learn takes breaches, and the ends of some that were never logged. It returns those of each that were news.
func (n *Node) learn(a *breach.Amendment) *breach.Amendment {
	u := &n.unlogged
	news := u.breaches.Lacking(&breach.Ledger{Breaches: n.lacking(a.Breaches)})
	news.Ends = slices.DeleteFunc(slices.Clone(a.Ends), func(end breach.End) bool { return !end.At.Ends(u.breaches.Find(end.Key).Stretch) })
	if u.empty() {
		u.proposedAt = n.now // The store that found it has most likely just done so.
	}
	if next := u.breaches.Amended(news); next != u.breaches {
		u.breaches, u.news = &breach.Ledger{Breaches: next.Breaches}, true
	}
	return news
}

// hearUnlogged takes another server's. Its ends may be recalled ones, which are for the log.
func (n *Node) hearUnlogged(a *breach.Amendment) {
	n.learn(a)
	if slices.ContainsFunc(a.Ends, n.endsLogged) {
		n.Out.Amend(&breach.Amendment{Ends: a.Ends})
	}
}

func (n *Node) endsLogged(end breach.End) bool { return end.At.Ends(n.ledger.Find(end.Key).Stretch) }

// takeRecalled compares this server's earlier ledgers with the log, once there is an inventory.
func (n *Node) takeRecalled() {
	if len(n.Recalled) == 0 || n.Grid.Site.Site().Size() == 0 {
		return
	}
	recalled := n.fromLog
	for _, l := range n.Recalled {
		recalled = recalled.Merged(l)
	}
	lost := n.fromLog.Lacking(recalled)
	for i, b := range lost.Breaches {
		// After a rollback of the inventory, no value could end a stretch of a later version.
		if b.Stretch != nil && b.Stretch.At.Inventory > n.Grid.Version {
			lost.Breaches[i].Stretch = new(*b.Stretch)
			lost.Breaches[i].Stretch.At.Inventory = n.Grid.Version
		}
	}
	n.Recalled, n.unlogged.ends = nil, append(n.unlogged.ends, lost.Ends...)
	n.Learn(n.now, &Findings{Amendment: breach.Amendment{Breaches: lost.Breaches}})
}

// tendUnlogged drops what the ledger has taken, and proposes the rest.
func (n *Node) tendUnlogged() {
	u := &n.unlogged
	if n.takeRecalled(); u.empty() {
		return
	}
	if u.ledger != n.ledger || u.fromLog != n.fromLog || u.grid != n.Grid {
		n.dropLogged()
	}
	if since := n.now.Sub(u.proposedAt); u.empty() || since < amendEvery || since < amendAgain && !u.news {
		return
	}
	// While nothing can be stored, all must still have their turn to be told.
	if u.next >= len(u.breaches.Breaches) {
		u.next = 0
	}
	part := n.ledger.Restated(firstPart(&breach.Amendment{Ends: u.ends, Breaches: u.breaches.Breaches[u.next:]}))
	u.proposedAt, u.next, u.news = n.now, u.next+len(part.Breaches), false
	n.Out.Amend(part)
	n.toOthers(Message{Amendment: part, Era: n.era})
}

func (n *Node) dropLogged() {
	u := &n.unlogged
	// A server whose disk is full learns that an excursion is over only by its leaving the ledger.
	left := slices.DeleteFunc(n.lacking(u.breaches.Breaches), func(b breach.Breach) bool {
		if b.Rate != nil || u.ledger == nil || n.ledger.Find(b.Key).Stretch != nil {
			return false
		}
		return u.ledger.Find(b.Key).Stretch.Outlasts(b.Stretch)
	})
	if !slices.Equal(left, u.breaches.Breaches) {
		u.breaches, u.next = &breach.Ledger{Breaches: left}, 0
	}
	u.ends = slices.DeleteFunc(slices.Clone(u.ends), func(end breach.End) bool { return !n.endsLogged(end) })
	u.ledger, u.fromLog, u.grid, u.news = n.ledger, n.fromLog, n.Grid, true
}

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
