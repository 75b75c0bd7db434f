package keeper

import (
	"cmp"
	"maps"
	"slices"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
)

// The node of a split site has no evidence of the partitions' sensors, but knows the limits at which a silent partition stands.

// Excursions is the sensors of a split site that are known to be out of range. It is immutable, and nil has none.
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
	// stretches is those of ledger and unlogged, placed in site. shown is made from them, and is nil once they have changed.
	ledger, unlogged *breach.Ledger
	site             *inventory.Site
	stretches        map[breach.Key]*remoteStretch
	shown            *Excursions
	// nextEnd is when to look for the ended stretches that have stood for long enough.
	nextEnd clock.Time
}

type remoteStretch struct {
	// row is nil if the site lacks the sensor.
	row       *inventory.Sensor
	partition uint64
	sensor    int32
	// ended has left one of the others. It stands until endedUntil, since a round may still speak of an instant before its end.
	logged, unlogged, ended *breach.Stretch
	endedUntil              clock.Time
}

func (s *remoteStretch) place(site *inventory.Site, key breach.Key) {
	var found bool
	s.row = nil
	if s.partition, s.sensor, found = site.Find(key.ID); found && site.Slices()[s.partition].At(s.sensor).Source == key.Source {
		s.row = new(site.Slices()[s.partition].At(s.sensor))
	}
}

// Excursions is nil unless this is the node of a split site. It returns the same pointer until they change.
func (k *Keeper) Excursions() *Excursions {
	r, site := &k.remote, k.node.Site()
	if !k.isSite() || !site.IsSplit() {
		return nil
	}
	if r.site == nil {
		r.ledger, r.unlogged, r.stretches, r.nextEnd = &breach.Ledger{}, &breach.Ledger{}, map[breach.Key]*remoteStretch{}, clock.Never
	}
	if site != r.site {
		r.site, r.shown = site, nil
		for key, s := range r.stretches {
			s.place(site, key)
		}
	}
	r.take(k.now(), &r.ledger, k.ledger, func(s *remoteStretch) **breach.Stretch { return &s.logged })
	r.take(k.now(), &r.unlogged, k.unlogged.breaches, func(s *remoteStretch) **breach.Stretch { return &s.unlogged })
	if k.now() >= r.nextEnd {
		r.forgetEnded(k.now())
	}
	if r.shown == nil {
		r.show()
	}
	return r.shown
}

// take moves one of the two ledgers on, and with it one part of each stretch.
func (r *remoteBreaches) take(now clock.Time, last **breach.Ledger, next *breach.Ledger, part func(*remoteStretch) **breach.Stretch) {
	if *last == next {
		return
	}
	for _, b := range next.Since(*last).Changed {
		s := r.stretches[b.Key]
		if s == nil {
			s = new(remoteStretch)
			s.place(r.site, b.Key)
		}
		if was := *part(s); was != nil {
			s.ended, s.endedUntil = s.ended.Join(was), now.Add(evidence.Memory)
			r.nextEnd = min(r.nextEnd, s.endedUntil)
		}
		if *part(s) = b.Stretch; b.Stretch != nil || s.ended != nil {
			r.stretches[b.Key], r.shown = s, nil
		}
	}
	*last = next
}

func (r *remoteBreaches) forgetEnded(now clock.Time) {
	r.nextEnd, r.shown = clock.Never, nil
	maps.DeleteFunc(r.stretches, func(_ breach.Key, s *remoteStretch) bool {
		if now >= s.endedUntil {
			s.ended = nil
		} else if s.ended != nil {
			r.nextEnd = min(r.nextEnd, max(s.endedUntil, now.Add(endsEvery)))
		}
		return s.logged == nil && s.unlogged == nil && s.ended == nil
	})
}

func (r *remoteBreaches) show() {
	bySlice := make([][]query.Stretch, len(r.site.Slices()))
	for _, s := range r.stretches {
		if s.row == nil {
			continue
		}
		logged := s.logged.Over(s.row.Limits)
		if limits := s.ended.Over(evidence.Opened(logged, logged, s.unlogged.Over(logged))); limits != s.row.Limits {
			bySlice[s.partition] = append(bySlice[s.partition], query.Stretch{Sensor: s.sensor, Limits: limits, Named: logged != s.row.Limits && !s.logged.IsUnproven()})
		}
	}
	r.shown = &Excursions{site: r.site}
	for partition, all := range bySlice {
		slices.SortFunc(all, func(a, b query.Stretch) int { return cmp.Compare(a.Sensor, b.Sensor) })
		r.shown.slices = append(r.shown.slices, query.StretchedOf(r.site.Slices()[partition], all))
	}
	r.shown.joined = query.JoinStretched(r.shown.slices...)
}
