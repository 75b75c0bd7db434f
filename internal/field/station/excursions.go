package station

import "halden.example/bracket/internal/wire"

// point is what a reading outside the limits belongs to.
type point struct{ id, source string }

// noteExcursions keeps those of real sensors while no inventory lists the station, as after the loss of every disk.
// Their readers start afresh, and a device that has failed since would never tell of them again.
func (s *station) noteExcursions() {
	if len(s.members) == 0 || !s.local && !s.readsDevices() {
		return
	}
	s.excursions = map[point]float64{}
	for i, spec := range s.sensorList {
		if v := s.members[i].outOfRange; v != nil {
			s.excursions[point{spec.ID, spec.Source}] = *v
		}
	}
}

// recallExcursion leaves a new member's limits in doubt until a reading is inside them.
func (s *station) recallExcursion(m *member, spec wire.Spec) {
	if v, ok := s.excursions[point{spec.ID, spec.Source}]; ok && !m.limits.Contains(v) {
		m.bad, m.outOfRange = true, &v
	}
}
