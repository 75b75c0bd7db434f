package evidence

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// A breach says that the inventory is wrong, so it is kept when all other evidence is lost.
//
// The invariant: a sensor's limits hold a reading outside the declared ones only if the log will hold it for as long as
// its excursion lasts. Until then they are open on that side, which is true, and says nothing that could be forgotten.
//
// Only a later value ends an excursion or narrows it. A bad reading is none, and nor is a station's word on the sensor's health.

// open is beyond any value.
const open = math.MaxFloat32

// side is where a sensor's latest value lay, if this store can be sure that it has missed no later one.
type side uint8

const (
	unknown side = iota
	inside
	outside
	// toldOutside is on its station's word, which may be older than a reading that another process gave.
	toldOutside
)

// breaches is all that is known of one sensor's.
type breaches struct {
	// seen is what this server has found in frames, and logged what the ledger has.
	seen, logged breach.Breach
	// ended has left the ledger. It stands until endedUntil, since a round may still speak of an instant before its end.
	ended      *breach.Stretch
	endedUntil clock.Time
	// insideAt is the latest frame as of which the sensor's value is known to have been inside its limits.
	insideAt breach.Place
	// withheld holds every reading that open limits have stood in for.
	withheld *breach.Stretch
	// former is the limits that it has lately had, where those reached further.
	former []formerLimits
	// aside has the evidence that the limits stand in for while a jump is withheld, with one cell for each row.
	aside []cell
}

// breachesOf makes a sensor's if it has none.
func (s *Store) breachesOf(index int32) *breaches {
	if s.breaches[index] == nil {
		none := breach.Breach{Key: breach.KeyOf(new(s.Inventory.At(index)))}
		s.breaches[index], s.breached = &breaches{seen: none, logged: none}, append(s.breached, index)
	}
	return s.breaches[index]
}

// place is the latest frame of a sensor's station, which must be in step.
func (s *Store) place(index int32) breach.Place {
	c := s.stations[s.StationOf(index)].Cursor
	return breach.Place{Station: c.Name, Inventory: s.InventoryVersion, Incarnation: c.Incarnation, Process: c.Process.Key, Frame: c.Seq}
}

// takeValue takes a sensor's latest. Its age matters only if the sensor is live.
func (s *Store) takeValue(index int32, v float64, age time.Duration) {
	sensor := &s.sensors[index]
	if sensor.gaveValue = true; !sensor.OutOfRange && sensor.Limits.Contains(v) {
		sensor.side = inside
		return
	}
	if b := s.breachesOf(index); s.declared(index).Contains(v) {
		b.seen.Stretch, sensor.side = nil, inside
	} else {
		b.seen.Stretch, sensor.side = s.excursionTo(index, v, age), outside
	}
	s.stretch(index)
}

// takeWord takes what a station says was a sensor's latest value. That only widens.
func (s *Store) takeWord(index int32, v float64) {
	if declared := s.declared(index); declared.Stretch(v) == declared {
		return
	}
	b, sensor := s.breachesOf(index), &s.sensors[index]
	if b.seen.Stretch = s.excursionTo(index, v, 0).Join(b.seen.Stretch); sensor.side != outside {
		sensor.side = toldOutside
	}
	s.stretch(index)
}

// excursionTo goes on with the sensor's excursion, or begins another if that may have ended.
func (s *Store) excursionTo(index int32, v float64, age time.Duration) *breach.Stretch {
	truth := carriedOutwards(new(s.Inventory.At(index)), s.sensors[index].around(v), age)
	if last := s.breaches[index].seen.Stretch; last != nil && !last.IsUnproven() && s.sensors[index].side >= outside {
		return &breach.Stretch{Low: truth.Lo, High: truth.Hi, At: last.At}
	}
	return &breach.Stretch{Low: truth.Lo, High: truth.Hi, At: s.place(index)}
}

// breakRate takes a sensor's word that it has changed faster than it declares.
func (s *Store) breakRate(index int32) {
	if s.hasRate(index) {
		s.breachesOf(index).seen.Rate = new(breach.RateOf(new(s.Inventory.At(index))))
		s.restate(index)
	}
}

// hasRate reports whether a sensor declares a rate, and has not broken it.
func (s *Store) hasRate(index int32) bool {
	return !math.IsInf(s.sensors[index].declaredStep, 1) && (s.breaches[index] == nil || !s.breaches[index].rateIsBroken())
}

// doubtRate takes a station's word on whether a rate must be set aside. That is no breach, and is not logged.
func (s *Store) doubtRate(index int32, doubted, excused bool) {
	sensor := &s.sensors[index]
	if doubted == sensor.rateDoubted && excused == sensor.jumpExcused {
		return
	}
	if doubted && !sensor.rateDoubted {
		s.dropAnchor(index)
	}
	if sensor.rateDoubted, sensor.jumpExcused = doubted, excused; !doubted && s.hasRate(index) {
		s.write(index, func(sensor draft) { sensor.Step = sensor.declaredStep })
	} else {
		s.distrustRate(index)
	}
	s.judgeJump(index)
	s.revise(s.StationOf(index))
}

// distrustRate also takes back what the rate has proved, since it has narrowed the bands of the samples that were vouched for.
func (s *Store) distrustRate(index int32) {
	sensor := &s.sensors[index]
	if !sensor.TrustsRate() {
		return
	}
	sampleGroup := &s.sampleGroups[sensor.SampleGroup]
	for k := range sampleGroup.rowMask + 1 {
		if c := &s.row(sampleGroup, k)[index-sampleGroup.First]; Basis(c.mark&1) == Vouched {
			c.Interval = sensor.Limits
		}
	}
	s.write(index, func(sensor draft) {
		if sensor.Step = math.Inf(1); !sensor.latestRead {
			sensor.Latest = sensor.Limits
		}
	})
	s.refute(sampleGroup.Station)
	s.revise(sampleGroup.Station)
}

// breakDoubtedRates is for a station that has started anew, and so can never explain its jumps.
// Where its clock is known to have stood still, the sensor's anchor judges instead.
func (s *Store) breakDoubtedRates(station int32) {
	for i := s.Inventory.Stations[station].First; i < s.Inventory.Stations[station].End; i++ {
		if sensor := &s.sensors[i]; sensor.awaitsVerdict() && (!sensor.anchored || !s.anchors[i].stopSince) {
			s.breakRate(i)
		}
	}
}

// stretch gives a sensor the limits that a frame calls for.
func (s *Store) stretch(index int32) {
	if s.judge(index) {
		s.forgetSensor(index) // A rate must not carry the old limits on.
	}
	s.closeSamples(index)
}

// restate gives a sensor the limits that its breaches call for, when those have changed without a value.
func (s *Store) restate(index int32) {
	sensor := &s.sensors[index]
	was, wasOpen := sensor.Limits, sensor.Unlogged
	if !s.judge(index) {
		s.closeSamples(index)
		return
	}
	// A commit changes nothing that was read, so the sensor need not be probed again.
	if !wasOpen || !sensor.OutOfRange || was.Hull(sensor.Limits) != was {
		s.forgetSensor(index)
	}
	s.closeSamples(index)
}

// closeSamples puts the readings in place of the open ends that stood in for them, once they are logged or superseded.
func (s *Store) closeSamples(index int32) {
	b, sensor := s.breaches[index], &s.sensors[index]
	if b.withheld == nil || sensor.Unlogged {
		return
	}
	ends, sampleGroup := b.withheld.Over(sensor.Limits), &s.sampleGroups[sensor.SampleGroup]
	closeEnds := func(v *interval.Interval, ends interval.Interval) {
		if v.Lo == -open {
			v.Lo = ends.Lo
		}
		if v.Hi == open {
			v.Hi = ends.Hi
		}
	}
	for i := range b.former {
		closeEnds(&b.former[i].Interval, ends)
	}
	for k := range sampleGroup.rowMask + 1 {
		if c := &s.row(sampleGroup, k)[index-sampleGroup.First]; c.holds(sensor.LatestSample) {
			closeEnds(&c.Interval, ends)
		} else {
			closeEnds(&c.Interval, ends.Hull(s.widestLimits(index))) // It may be of an earlier excursion.
		}
	}
	s.write(index, func(sensor draft) { closeEnds(&sensor.Latest, ends) })
	b.withheld = nil
}

// judge decides a sensor's limits and the trust in its rate. It reports whether the limits have changed.
func (s *Store) judge(index int32) (changed bool) {
	b, sensor, declared := s.breaches[index], &s.sensors[index], s.Inventory.Numbers(index).Limits
	if b.rateIsBroken() {
		s.distrustRate(index)
	}
	s.judgeJump(index)
	if sensor.side == inside {
		b.insideAt = s.place(index)
	}
	seen, kept, recalled := b.seen.Stretch.Over(declared), b.kept().Over(declared), declared
	read := seen != declared && !b.seen.Stretch.IsUnproven()
	for _, logged := range [...]*breach.Stretch{b.logged.Stretch, b.ended} {
		// A value that is at least as recent says more than the log, which may hold room to spare.
		if logged != nil && !b.insideAt.Ends(logged) && (sensor.side != outside || s.place(index).Before(logged.At)) {
			recalled, read = logged.Over(recalled), read || !logged.IsUnproven()
		}
	}
	limits, unlogged := seen.Hull(recalled), kept.Hull(seen) != kept
	if unlogged {
		withheld := limits
		if !sensor.Unlogged {
			withheld = limits.Hull(sensor.Limits)
		}
		b.withheld = b.withheld.Join(&breach.Stretch{Low: withheld.Lo, High: withheld.Hi})
	}
	limits = Opened(limits, kept, seen)
	named := read && limits != declared && (!unlogged || sensor.Named || recalled != declared)
	if unlogged || b.rateIsUnlogged() {
		s.MayOweTheLog, s.Owings = true, s.Owings+1
	}
	if changed = limits != sensor.Limits; changed || named != sensor.Named {
		s.Stretchings++
		s.changed(s.StationOf(index))
	}
	s.setLimits(index, limits)
	s.write(index, func(sensor draft) {
		sensor.OutOfRange, sensor.Unproven, sensor.Unlogged, sensor.Named = limits != declared, limits != declared && !read, unlogged, named
	})
	return changed
}

// Opened takes away a limit on each side where more has been seen than the log keeps.
func Opened(limits, kept, seen interval.Interval) interval.Interval {
	if seen.Lo < kept.Lo {
		limits.Lo = -open
	}
	if seen.Hi > kept.Hi {
		limits.Hi = open
	}
	return limits
}

// kept is what the log holds of the excursion that was seen, or nil.
func (b *breaches) kept() (kept *breach.Stretch) {
	for _, logged := range [...]*breach.Stretch{b.logged.Stretch, b.ended} {
		if logged.Outlasts(b.seen.Stretch) {
			kept = kept.Join(logged)
		}
	}
	return kept
}

// unended is the stretch that was seen, unless the log knows that it is over.
func (b *breaches) unended() *breach.Stretch {
	if b.ended.Outlasts(b.seen.Stretch) {
		return nil
	}
	return b.seen.Stretch
}

func (b *breaches) rateIsBroken() bool   { return b.seen.Rate != nil || b.logged.Rate != nil }
func (b *breaches) rateIsUnlogged() bool { return b.seen.Rate != nil && b.logged.Rate == nil }

// isValue is false for NaN and the like, which say nothing of where a sensor is.
func isValue(declared interval.Interval, v float64) bool { return declared.Stretch(v).Contains(v) }
