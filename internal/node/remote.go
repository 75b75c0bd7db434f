package node

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"halden.example/bracket/internal/breach"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/query"
)

// The node of a split site has no evidence of the partitions' sensors, but has two duties for their breaches.
// It knows the limits at which a silent partition stands. And it gives back to the log what only this server's disk has kept.

// Excursions is the sensors of a split site that the ledger has as out of range. It is immutable, and nil has none.
type Excursions struct {
	site   *inventory.Site
	slices []*query.Stretched
	joined *query.Stretched
}

// In returns those of one slice.
func (x *Excursions) In(slice *inventory.Inventory) *query.Stretched {
	if x == nil {
		return nil
	} else if partition := slices.Index(x.site.Slices(), slice); partition >= 0 {
		return x.slices[partition]
	}
	return query.NewStretched(slice, x.joined.Excursions())
}

type remoteBreaches struct {
	// stretches is those of ledger, placed in site. shown is made from them, and is nil once they have changed.
	ledger    *breach.Ledger
	site      *inventory.Site
	stretches map[breach.Key]*remoteStretch
	shown     *Excursions
	// nextEnd is when to look for the ended stretches that have stood for long enough.
	nextEnd clock.Time
	// recalled is nil once the log has all of it. It was last proposed at recalledAt.
	recalled   *breach.Ledger
	recalledAt clock.Time
}

type remoteStretch struct {
	// row is nil if the site lacks the sensor.
	row       *inventory.Sensor
	partition uint64
	sensor    int32
	// ended has left the ledger. It stands until endedUntil, since a round may still speak of an instant before its end.
	logged, ended *breach.Stretch
	endedUntil    clock.Time
}

func (s *remoteStretch) place(site *inventory.Site, key breach.Key) {
	var found bool
	s.row = nil
	if s.partition, s.sensor, found = site.Find(key.ID); found && site.Slices()[s.partition].At(s.sensor).Source == key.Source {
		s.row = new(site.Slices()[s.partition].At(s.sensor))
	}
}

// Excursions is nil unless this is the node of a split site. It returns the same pointer until they change.
func (n *Node) Excursions() *Excursions {
	r, site := &n.remote, n.Grid.Site.Site()
	if !n.isSite() || !site.IsSplit() {
		return nil
	}
	if r.site == nil {
		r.ledger, r.stretches, r.nextEnd = &breach.Ledger{}, map[breach.Key]*remoteStretch{}, clock.Never
	}
	if site != r.site {
		r.site, r.shown = site, nil
		for key, s := range r.stretches {
			s.place(site, key)
		}
	}
	if n.ledger != r.ledger {
		r.take(n.now, n.ledger)
	}
	if n.now >= r.nextEnd {
		r.forgetEnded(n.now)
	}
	if r.shown == nil {
		r.show()
	}
	return r.shown
}

func (r *remoteBreaches) take(now clock.Time, ledger *breach.Ledger) {
	for _, b := range ledger.Since(r.ledger).Changed {
		s := r.stretches[b.Key]
		if s == nil {
			s = new(remoteStretch)
			s.place(r.site, b.Key)
		}
		if s.logged != nil {
			s.ended, s.endedUntil = s.ended.Join(s.logged), now.Add(evidence.Memory)
			r.nextEnd = min(r.nextEnd, s.endedUntil)
		}
		if s.logged = b.Stretch; s.logged != nil || s.ended != nil {
			r.stretches[b.Key], r.shown = s, nil
		}
	}
	r.ledger = ledger
}

func (r *remoteBreaches) forgetEnded(now clock.Time) {
	r.nextEnd, r.shown = clock.Never, nil
	maps.DeleteFunc(r.stretches, func(_ breach.Key, s *remoteStretch) bool {
		if now >= s.endedUntil {
			s.ended = nil
		} else if s.ended != nil {
			r.nextEnd = min(r.nextEnd, max(s.endedUntil, now.Add(endsEvery)))
		}
		return s.logged == nil && s.ended == nil
	})
}

func (r *remoteBreaches) show() {
	bySlice := make([][]query.Stretch, len(r.site.Slices()))
	for _, s := range r.stretches {
		if s.row == nil {
			continue
		}
		logged := s.logged.Over(s.row.Limits)
		if limits := s.ended.Over(logged); limits != s.row.Limits {
			bySlice[s.partition] = append(bySlice[s.partition], query.Stretch{Sensor: s.sensor, Limits: limits, Named: logged != s.row.Limits})
		}
	}
	r.shown = &Excursions{site: r.site}
	for partition, all := range bySlice {
		slices.SortFunc(all, func(a, b query.Stretch) int { return cmp.Compare(a.Sensor, b.Sensor) })
		r.shown.slices = append(r.shown.slices, query.StretchedOf(r.site.Slices()[partition], all))
	}
	r.shown.joined = query.JoinStretched(r.shown.slices...)
}

// keepDeparted takes what the present store owes the log of the sensors that the next one lacks. Their new partition has not seen it.
func (n *Node) keepDeparted(next *evidence.Store) {
	if n.store == nil || !n.Grid.Site.Site().IsSplit() {
		return
	}
	if owed := n.store.Amendment(math.MaxInt, false); owed != nil {
		owed.Breaches = slices.DeleteFunc(owed.Breaches, func(b breach.Breach) bool { _, stays := b.In(next.Inventory); return stays })
		n.recallRemote((&breach.Ledger{Inventory: n.Grid.Version}).Amended(owed))
	}
}

func (n *Node) recallRemote(l *breach.Ledger) {
	n.remote.recalled, n.remote.recalledAt = cmp.Or(n.remote.recalled, n.fromLog).Merged(l), -clock.Never
}

// tendRemoteBreaches proposes the recalled breaches that the log lacks, and whose sensors are not in this node's slice.
func (n *Node) tendRemoteBreaches() {
	r, site := &n.remote, n.Grid.Site.Site()
	switch {
	case n.isSite() && site.IsSplit():
		for _, l := range n.Recalled {
			n.recallRemote(l)
		}
		n.Recalled = nil
	case n.isSite() && r.recalled != nil:
		n.Recalled, r.recalled = append(n.Recalled, r.recalled), nil
		n.giveBreaches(n.store)
	}
	if r.recalled == nil || n.now < r.recalledAt.Add(amendEvery) || !n.Ready(n.now) {
		return
	}
	lost := firstPart(n.fromLog.Lacking(r.recalled).Under(site), n.Grid.Version)
	if r.recalledAt = n.now; len(lost.Ends)+len(lost.Breaches) == 0 {
		r.recalled = nil
	} else if !n.Out.Amend(lost) {
		n.passOn(lost)
	}
}

// firstPart is as much of a recalled amendment as fits one entry.
func firstPart(a *breach.Amendment, version uint64) *breach.Amendment {
	part, room := new(breach.Amendment), amendmentRoom
	for i := 0; i < len(a.Breaches) && room > 0; i++ {
		b := a.Breaches[i]
		if b.Stretch != nil {
			// After a rollback of the inventory, no value could end a stretch of a later version.
			b.Stretch = new(*b.Stretch)
			b.Stretch.At.Inventory = min(b.Stretch.At.Inventory, version)
		}
		part.Breaches, room = append(part.Breaches, b), room-b.Msgsize()
	}
	for i := 0; i < len(a.Ends) && room > 0; i++ {
		part.Ends, room = append(part.Ends, a.Ends[i]), room-a.Ends[i].Msgsize()
	}
	return part
}
