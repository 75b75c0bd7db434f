package evidence

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// relistAfter is how late a sensor may be counted as unreachable. A recovery counts at once.
const relistAfter = 100 * time.Millisecond

// soundFor is how long a sound station needs no look. It could be lost no sooner, even by a request that another server made a second ago.
const soundFor = Overdue / 2

// Trouble is what is wrong in the field, whether or not it blocks any question.
type Trouble struct {
	sensors  []SensorTrouble
	stations []stationTrouble
	changes  uint64
	// noneCanLapse says that no sample group is troubled, or read on demand.
	noneCanLapse bool
}

// Of returns what is wrong with one sensor.
func (t *Trouble) Of(sensor int32) SensorTrouble { return t.sensors[sensor] }

// stationTrouble says whether any of a station's entries is set, and until when they stand.
type stationTrouble struct {
	until clock.Time
	some  bool
}

// SensorTrouble counts a sensor that is out of service as unreachable.
type SensorTrouble struct{ Unreachable, OutOfRange bool }

// Trouble looks at every station. It is good until the store next changes.
func (s *Store) Trouble(now clock.Time) *Trouble {
	for station := range int32(len(s.stations)) {
		s.TroubleAt(now, station)
	}
	return &s.trouble
}

// TroubleAt is nil if nothing is wrong with any of a station's sensors. Otherwise only their entries are up to date.
func (s *Store) TroubleAt(now clock.Time, station int32) *Trouble {
	own := &s.trouble.stations[station]
	if now >= own.until {
		s.listTrouble(now, station)
	}
	if !own.some {
		return nil
	}
	return &s.trouble
}

// TroubleEdition differs whenever TroubleAt may give something else for some station. It is never zero.
type TroubleEdition struct {
	until   clock.Time
	changes uint64
}

// TroubleEdition is the present one.
func (s *Store) TroubleEdition(now clock.Time) TroubleEdition {
	return TroubleEdition{relistAt(now), s.trouble.changes + 1}
}

// relistAt is the same for all stations, so that a reader can keep its own list until then.
func relistAt(now clock.Time) clock.Time {
	return clock.StartOf(now.Sample(relistAfter)+1, relistAfter)
}

func (s *Store) listTrouble(now clock.Time, station int32) {
	t, state, lost := &s.trouble, &s.stations[station], s.Lost(now, station)
	own := &t.stations[station]
	was := own.some
	if *own = (stationTrouble{until: relistAt(now)}); s.staysSound(now, station) {
		own.until = now.Add(soundFor)
	}
	for b := state.FirstSampleGroup; b < state.EndSampleGroup; b++ {
		sampleGroup := &s.sampleGroups[b]
		var view View
		if lost {
			view = s.View(b, Instant{At: now})
		}
		for i := sampleGroup.First; i < sampleGroup.End && (was || lost || sampleGroup.Troubled); i++ {
			// A long period's sample is still the latest, and its sensor is not overdue however long its station has been silent.
			lost := lost && (sampleGroup.Kind != wire.Periodic || !view.knows(i))
			found := SensorTrouble{Unreachable: lost}
			if sensor := &s.sensors[i]; s.Lag(i) == Unhealthy {
				found = SensorTrouble{lost || sensor.OutOfService || now.Sub(sensor.SilentSince) >= Overdue, sensor.Named}
			}
			t.sensors[i], own.some = found, own.some || found != SensorTrouble{}
		}
	}
}

// staysSound reports whether nothing can be wrong with a station within soundFor, unless relist is called.
func (s *Store) staysSound(now clock.Time, station int32) bool {
	state := &s.stations[station]
	if !state.Synced || state.OnDemand || now.Add(soundFor).Sub(min(state.OwedSince, state.Process.HeardAt.Add(wire.IdlePing))) >= Overdue {
		return false
	}
	return !s.isTroubled(station)
}

func (s *Store) isTroubled(station int32) bool {
	for b := s.stations[station].FirstSampleGroup; b < s.stations[station].EndSampleGroup; b++ {
		if s.sampleGroups[b].Troubled {
			return true
		}
	}
	return false
}

// relist has a station looked at again when it is next asked about.
func (s *Store) relist(station int32) { s.trouble.stations[station].until = -clock.Never }

// knows reports whether a sensor's interval rests on any evidence.
func (v *View) knows(sensor int32) bool {
	_, _, seq := v.At(sensor)
	return seq != 0
}

// Lost reports whether a station has been silent for so long that its sensors are unreachable, once their evidence has ended.
func (s *Store) Lost(now clock.Time, station int32) bool {
	if state := &s.stations[station]; state.OnDemand && state.Synced && now >= state.heartbeatDue() && now.Sub(state.lostSince()) >= Overdue {
		return true // It may have been asked for a reply only much later.
	}
	at, since := s.SilentAt(station)
	return now >= at && now.Sub(since) >= Overdue
}

// passOnSilence is for a station that has restarted. The devices that were lost with it are not back until it has heard them.
// It leaves out the sensors that only a probe would bring back soon, since no plan probes a silent one.
func (s *Store) passOnSilence(now clock.Time, station int32) {
	if !s.Lost(now, station) {
		return
	}
	s.listTrouble(now, station)
	_, since := s.SilentAt(station)
	for b := s.stations[station].FirstSampleGroup; b < s.stations[station].EndSampleGroup; b++ {
		sampleGroup := &s.sampleGroups[b]
		if sampleGroup.Kind != wire.Periodic || !sampleGroup.Fed && !sampleGroup.Timed() {
			continue
		}
		for i := sampleGroup.First; i < sampleGroup.End; i++ {
			if sensor := &s.sensors[i]; sensor.Heard && !sensor.OutOfService && s.trouble.sensors[i].Unreachable {
				s.keepSilent(i, since)
			}
		}
	}
}

// keepSilent takes a silence that the sensor's present station has not reported.
func (s *Store) keepSilent(index int32, since clock.Time) {
	s.write(index, func(sensor draft) { sensor.SilentSince, sensor.silenceInherited = min(sensor.SilentSince, since), true })
}

// InheritsSilence reports whether some sensor counts as silent only on the word of an earlier start of its station.
func (s *Store) InheritsSilence(station int32) bool {
	state := &s.stations[station]
	for _, b := range s.sampleGroups[state.FirstSampleGroup:state.EndSampleGroup] {
		if b.Troubled && slices.ContainsFunc(s.sensors[b.First:b.End], func(sensor Sensor) bool { return sensor.silenceInherited }) {
			return true
		}
	}
	return false
}
