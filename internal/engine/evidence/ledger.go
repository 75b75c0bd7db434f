package evidence

import (
	"slices"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// This file is the store's dealings with the ledger: what it takes from it, and what it asks to have added.

// TakeLogged takes breaches as the ledger now has them. It returns the sensors whose broken rates are new in it.
func (s *Store) TakeLogged(now clock.Time, changed []breach.Breach) (brokenRates []int32) {
	s.now = now
	for _, logged := range changed {
		index, found := logged.In(s.Inventory)
		if !found {
			continue
		}
		row, b := new(s.Inventory.At(index)), s.breachesOf(index)
		logged = logged.Under(row)
		if is := logged.Stretch.Over(row.Limits); b.logged.Stretch.Over(is) != is {
			b.ended, b.endedUntil = b.ended.Join(b.logged.Stretch), now.Add(Memory)
		}
		if logged.Rate != nil && b.logged.Rate == nil {
			brokenRates = append(brokenRates, index)
		}
		if logged.Rate == nil && b.logged.Rate != nil { // The log has been rolled back.
			b.seen.Rate, s.brokenRates = b.logged.Rate, slices.DeleteFunc(s.brokenRates, func(i int32) bool { return i == index })
		}
		b.logged = logged
		s.restate(index)
	}
	s.brokenRates = append(s.brokenRates, brokenRates...)
	return brokenRates
}

// Recall takes breaches that were seen elsewhere or earlier, and that the ledger lacks.
func (s *Store) Recall(seen []breach.Breach) {
	for _, b := range seen {
		if index, found := b.In(s.Inventory); found {
			s.recall(index, b)
		}
	}
}

// Unlogged is the breaches that were seen here, and that the ledger lacks.
func (s *Store) Unlogged() (all []breach.Breach) {
	for _, index := range s.breached {
		b := s.breaches[index]
		owed := b.seen
		if !s.sensors[index].Unlogged {
			owed.Stretch = nil
		}
		if !b.rateIsUnlogged() {
			owed.Rate = nil
		}
		if !owed.Empty() {
			all = append(all, owed)
		}
	}
	return all
}

// Ended returns the ends of those breaches that are known here to be over.
func (s *Store) Ended(some []breach.Breach) (ends []breach.End) {
	for _, b := range some {
		if index, found := b.In(s.Inventory); found && s.sensors[index].side == inside && s.place(index).Ends(b.Stretch) {
			ends = append(ends, breach.End{Key: b.Key, At: s.place(index)})
		}
	}
	return ends
}

func (s *Store) recall(index int32, seen breach.Breach) {
	b := s.breachesOf(index)
	if seen = seenUnder(seen, new(s.Inventory.At(index))); seen.Rate != nil {
		b.seen.Rate = seen.Rate
	}
	// A value inside the limits says more, and so does the latest of the same excursion.
	if side := s.sensors[index].side; seen.Stretch != nil && side != inside && (side != outside || b.seen.Stretch == nil || b.seen.Stretch.At != seen.Stretch.At) {
		stretch := *b.seen.Stretch.Join(seen.Stretch)
		if b.ended.Outlasts(&stretch) { // The ledger has lost it, and not ended it.
			stretch, b.ended = *stretch.Join(b.ended), nil
		}
		// After a rollback of the inventory, no value could end a stretch of a later version.
		stretch.At.Inventory = min(stretch.At.Inventory, s.InventoryVersion)
		b.seen.Stretch = &stretch
	}
	s.restate(index)
}

// seenUnder leaves a stretch that the limits hold to the ledger alone.
func seenUnder(seen breach.Breach, row *inventory.Sensor) breach.Breach {
	if seen.Stretch.Over(row.Limits) == row.Limits {
		seen.Stretch = nil
	}
	return seen.Under(row)
}

// restoreBreaches takes what another server has seen of a sensor.
func (s *Store) restoreBreaches(index int32, from *SensorExtract) {
	if s.sensors[index].side = side(from.Side); from.Stretch != nil || s.breaches[index] != nil {
		if b := s.breachesOf(index); side(from.Side) == inside || side(from.Side) == outside {
			b.seen.Stretch = from.Stretch
		} else {
			b.seen.Stretch = from.Stretch.Join(b.seen.Stretch)
		}
		s.restate(index)
	}
	if from.RateBroken {
		s.breakRate(index)
	}
}

// inheritBreaches takes over those of the store of the last inventory or generation.
func (s *Store) inheritBreaches(last *Store) {
	for _, was := range last.breached {
		b := *last.breaches[was]
		if index, found := b.seen.In(s.Inventory); found {
			row := new(s.Inventory.At(index))
			b.seen, b.logged = seenUnder(b.seen, row), b.logged.Under(row)
			if !s.sensors[index].JumpWithheld {
				b.aside = nil // The rest of its evidence was not inherited either.
			}
			if *s.breachesOf(index) = b; b.logged.Rate != nil {
				s.brokenRates = append(s.brokenRates, index)
			}
			s.restate(index)
		}
	}
}

// reviewedAtOnce keeps a review short in a storm.
const reviewedAtOnce = 4096

// Review lets go of the stretches whose end the log has held for long enough, or that later frames have overtaken.
// It returns the sensors that are out of range although their stations find nothing wrong. Those will report nothing unasked.
func (s *Store) Review(now clock.Time) (perhapsBack []int32) {
	s.now = now
	if s.sortBreached(); s.reviewed >= len(s.breached) {
		s.reviewed = 0
	}
	some := s.breached[s.reviewed:min(s.reviewed+reviewedAtOnce, len(s.breached))]
	left := slices.DeleteFunc(some, func(index int32) bool {
		s.forgetEnded(now, index)
		if sensor := &s.sensors[index]; s.awaitsValue(index) && (sensor.Heard || sensor.Promise.Live()) && !sensor.Bad {
			perhapsBack = append(perhapsBack, index)
		}
		return s.breaches[index] == nil
	})
	s.breached = slices.Delete(s.breached, s.reviewed+len(left), s.reviewed+len(some))
	s.reviewed += len(left)
	return perhapsBack
}

// awaitsValue reports whether the sensor is out of range, or would be under its earlier limits.
func (s *Store) awaitsValue(index int32) bool {
	b, sensor := s.breaches[index], &s.sensors[index]
	return sensor.OutOfRange || b != nil && b.logged.Stretch != nil && sensor.side != inside
}

func (s *Store) forgetEnded(now clock.Time, index int32) {
	b, sensor := s.breaches[index], &s.sensors[index]
	if b.ended != nil && now >= b.endedUntil {
		if b.ended.Outlasts(b.seen.Stretch) { // This server has missed the value that ended it.
			b.seen.Stretch, sensor.side = nil, unknown
		}
		former := b.former
		b.ended = nil
		s.restate(index)
		b.former = former // No round can speak of an instant before that end.
	} else if sensor.side == inside && (sensor.OutOfRange || b.logged.Stretch != nil) {
		s.restate(index)
	}
	if s.forgetFormer(now, index); b.seen.Empty() && b.logged.Empty() && b.ended == nil && !sensor.narrowed && !sensor.JumpWithheld {
		s.breaches[index] = nil
	}
}

// sortBreached has the sensors visited in the order of their memory. It is quick if few have been added.
func (s *Store) sortBreached() { slices.Sort(s.breached) }

// Amendment is what the ledger lacks, as far as it fits in so many bytes, or nil.
// No reply waits for the end of an excursion, so those go alone only when asked for.
func (s *Store) Amendment(room int, withEnds bool) *breach.Amendment {
	var a breach.Amendment
	for _, index := range s.breached {
		b := s.breaches[index]
		added := breach.Breach{Key: b.seen.Key}
		if b.withheld != nil {
			added.Stretch = withHeadroom(b.seen.Stretch, b.kept(), s.Inventory.Numbers(index).Limits)
		}
		if b.rateIsUnlogged() {
			added.Rate = b.seen.Rate
		}
		if added.Empty() && !withEnds {
			continue
		}
		if end := (breach.End{Key: added.Key, At: b.insideAt}); end.At.Ends(b.logged.Stretch) {
			a.Ends, room = append(a.Ends, end), room-end.Msgsize()
		}
		if !added.Empty() {
			a.Breaches, room = append(a.Breaches, added), room-added.Msgsize()
		}
		if room <= 0 {
			return &a
		}
	}
	if s.MayOweTheLog = len(a.Breaches) > 0; len(a.Ends)+len(a.Breaches) == 0 {
		return nil
	}
	return &a
}

// OwesAnEnd reports whether the ledger has a stretch that is known to be over.
func (s *Store) OwesAnEnd() bool {
	return slices.ContainsFunc(s.breached, func(index int32) bool { return s.breaches[index].insideAt.Ends(s.breaches[index].logged.Stretch) })
}

// withHeadroom doubles the distance from the limits if an excursion has outgrown what was logged of it.
// A reading that climbs with each sample would otherwise always be one commit ahead of the log.
func withHeadroom(seen, kept *breach.Stretch, declared interval.Interval) *breach.Stretch {
	if kept == nil {
		return seen
	}
	const leastShare = 10 // of the width of the limits
	wider, had, least := *seen, kept.Over(declared), declared.Width()/leastShare
	if seen.Low < had.Lo {
		wider.Low = max(seen.Low-max(declared.Lo-seen.Low, least), -open)
	}
	if seen.High > had.Hi {
		wider.High = min(seen.High+max(seen.High-declared.Hi, least), open)
	}
	return &wider
}

// Stretched is the sensors whose limits are stretched or open.
func (s *Store) Stretched() *query.Stretched {
	s.sortBreached()
	all := make([]query.Stretch, 0, len(s.breached))
	for _, index := range s.breached {
		if sensor := &s.sensors[index]; sensor.OutOfRange {
			all = append(all, query.Stretch{Sensor: index, Limits: sensor.Limits, Named: sensor.Named})
		}
	}
	return query.StretchedOf(s.Inventory, all)
}

// BrokenRates returns the sensors that the log knows to have broken their rates, in order. The caller must not change them.
func (s *Store) BrokenRates() []int32 {
	slices.Sort(s.brokenRates)
	return s.brokenRates
}

// Unbounded yields the on-demand sensors that nothing bounds between reads, since their rates or their limits are false.
func (s *Store) Unbounded(yield func(sensor int32) bool) {
	for _, index := range s.breached {
		sensor := &s.sensors[index]
		unbounded := s.breaches[index].logged.Rate != nil || sensor.OutOfRange && sensor.SilentSince == clock.Never
		if unbounded && s.sampleGroups[sensor.SampleGroup].Kind != wire.Periodic && !yield(index) {
			return
		}
	}
}
