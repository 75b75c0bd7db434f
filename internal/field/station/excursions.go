package station

import (
	"halden.example/bracket/internal/breach"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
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
	// furthest has one reading of each excursion. It moves only outwards, so that one that wanders does not wear out a disk.
	furthest map[breach.Key]float64
	// jumped has the rates that are broken, or whose jumps await a verdict.
	jumped  map[breach.Key]breach.Rate
	changed bool
}

func pointOf(spec wire.Spec) breach.Key { return breach.Key{ID: spec.ID, Source: spec.Source} }

func (s *station) recallExcursions(all []Breach) {
	s.excursions = excursions{furthest: map[breach.Key]float64{}, jumped: map[breach.Key]breach.Rate{}}
	for _, x := range all {
		if x.Rate != nil {
			s.excursions.jumped[x.Key] = *x.Rate
		} else {
			s.excursions.furthest[x.Key] = x.Reading
		}
	}
}

// recallExcursion leaves a new member's limits in doubt until a reading is inside them.
func (s *station) recallExcursion(m *member, spec wire.Spec) {
	if v, ok := s.excursions.furthest[pointOf(spec)]; ok && m.limits.Stretch(v) != m.limits {
		m.bad, m.outOfRange = true, &v
	} else {
		m.excused = ok
	}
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

// Outside takes a value that may be a sensor's latest, but is no sample. It reports whether that is outside the limits, and then tells the servers.
func (h *Host) Outside(now clock.Time, station int, sensor uint16, value float64) bool {
	s, m, sampling := h.member(now, station, sensor)
	if m == nil || m.limits.Stretch(value) == m.limits {
		return false
	}
	if m.outOfRange != nil {
		m.unsampled.widen(m.limits, *m.outOfRange) // The last sample may still be the latest value.
	}
	if m.unsampled.widen(m.limits, value) {
		m.bad, m.outOfRange, s.speakBy = true, &value, min(s.speakBy, sampling)
		s.noteExcursion(int(sensor))
	}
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
	case m.outOfRange != nil && (!noted || !m.limits.Stretch(furthest).Contains(*m.outOfRange)):
		x.furthest[at], x.changed = *m.outOfRange, true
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
				all = append(all, Breach{Key: at, Reading: v})
			}
			for at, rate := range s.excursions.jumped {
				all = append(all, Breach{Key: at, Rate: &rate})
			}
			s.excursions.changed = false
			h.KeepExcursions(s.name, all)
		}
	}
}
