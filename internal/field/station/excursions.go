package station

import (
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// Breach is what a station keeps on disk: a Rate that a sensor has jumped past or, if that is nil, a Reading outside its limits.
type Breach struct {
	breach.Key
	Reading float64      `json:"reading"`
	Rate    *breach.Rate `json:"rate,omitempty"`
}

// excursions is the readings outside the limits and the jumps of a station's real sensors, kept apart from its members.
// Those start afresh at a restart, or when no inventory lists the station, and the servers may have yet to log the breach.
// A device that has failed since would never tell of it again.
type excursions struct {
	// furthest has one reading of each excursion, or one on each side if either may be the latest.
	// It moves only outwards, so that one that wanders does not wear out a disk.
	furthest map[breach.Key]interval.Interval
	// jumped has the rates that are broken, or whose jumps await a verdict.
	jumped  map[breach.Key]breach.Rate
	changed bool
}

func pointOf(spec wire.Spec) breach.Key { return breach.Key{ID: spec.ID, Source: spec.Source} }

func (s *station) recallExcursions(all []Breach) {
	s.excursions = excursions{furthest: map[breach.Key]interval.Interval{}, jumped: map[breach.Key]breach.Rate{}}
	for _, x := range all {
		if x.Rate != nil {
			s.excursions.jumped[x.Key] = *x.Rate
		} else if other, ok := s.excursions.furthest[x.Key]; ok {
			s.excursions.furthest[x.Key] = other.Stretch(x.Reading)
		} else {
			s.excursions.furthest[x.Key] = interval.Point(x.Reading)
		}
	}
}

// recallExcursion leaves a new member's limits in doubt until a reading is inside them.
func (s *station) recallExcursion(m *member, spec wire.Spec) {
	furthest, ok := s.excursions.furthest[pointOf(spec)]
	if !ok {
		return
	}
	below, above := m.mayBeOutside(furthest.Lo), m.mayBeOutside(furthest.Hi)
	m.excused = !below && !above
}

// endRecalledExcursion is for a sensor that has started afresh, and so sees no news in a reading inside its limits.
func (s *station) endRecalledExcursion(sensor int, value float64, sampling clock.Time) {
	if m := &s.members[sensor]; m.outOfRange != nil && m.seq == 0 && m.limits.Contains(value) {
		m.bad, m.outOfRange, m.toldLag, s.speakBy = false, nil, 0, min(s.speakBy, sampling)
		m.unsampled = unsampled{}
		s.noteExcursion(sensor)
	} else if m.excused && m.limits.Contains(value) {
		m.excused = false
		s.noteExcursion(sensor)
	}
}

// Outside takes a value that may be a sensor's latest, but is no sample. Only a sample after the given one can replace it.
// It reports whether that is outside the limits, and then tells the servers.
func (h *Host) Outside(now clock.Time, station int, sensor uint16, after int64, value float64) bool {
	s, m, sampling := h.member(now, station, sensor)
	if m == nil || m.limits.Stretch(value) == m.limits {
		return false
	}
	if m.unsampled.after, m.unsampled.dated = after, true; m.mayBeOutside(value) {
		s.speakBy = min(s.speakBy, sampling)
		s.noteExcursion(int(sensor))
	}
	return true
}

// mayBeOutside reports whether a value that is no sample widens the excursion.
func (m *member) mayBeOutside(value float64) bool {
	if m.outOfRange != nil {
		m.unsampled.widen(m.limits, *m.outOfRange) // The last sample may still be the latest value.
	}
	if !m.unsampled.widen(m.limits, value) {
		return false
	}
	m.bad, m.outOfRange = true, &value
	return true
}

// noteExcursion must follow each change of a member's outOfRange or excused.
func (s *station) noteExcursion(sensor int) {
	m, x := &s.members[sensor], &s.excursions
	if m.outOfRange == nil && len(x.furthest) == 0 || !s.local && s.sensorList[sensor].Source == "" {
		return
	}
	at := pointOf(s.sensorList[sensor])
	switch furthest, noted := x.furthest[at]; {
	case m.outOfRange == nil && noted && !m.excused:
		delete(x.furthest, at)
		x.changed = true
	case m.outOfRange != nil:
		if all, kept := m.unsampled.with(*m.outOfRange), m.limits.Hull(furthest); !noted || kept.Hull(all) != kept {
			x.furthest[at], x.changed = all, true
		}
	}
}

// dropUnlistedExcursions follows a new sensor list. An empty one drops none, since it comes after the loss of every disk.
func (s *station) dropUnlistedExcursions() {
	if len(s.members) == 0 || len(s.excursions.furthest)+len(s.excursions.jumped) == 0 {
		return
	}
	last := s.excursions.furthest
	s.recallExcursions(nil)
	s.excursions.changed = true
	for sensor := range s.members {
		if at := pointOf(s.sensorList[sensor]); s.members[sensor].excused {
			s.excursions.furthest[at] = last[at]
		}
		s.noteExcursion(sensor)
		s.noteJump(&s.members[sensor].rate)
	}
}

func (h *Host) keepExcursions() {
	for i := 0; i < len(h.stations) && h.KeepExcursions != nil; i++ {
		if s := &h.stations[i]; s.excursions.changed {
			var all []Breach
			for at, v := range s.excursions.furthest {
				if all = append(all, Breach{Key: at, Reading: v.Lo}); v.Hi != v.Lo {
					all = append(all, Breach{Key: at, Reading: v.Hi})
				}
			}
			for at, rate := range s.excursions.jumped {
				all = append(all, Breach{Key: at, Rate: &rate})
			}
			s.excursions.changed = false
			h.KeepExcursions(s.name, all)
		}
	}
}
