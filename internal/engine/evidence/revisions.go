package evidence

// A large station sends tens of frames a second, and most speak of a few sensors. A reader that read some others
// need not read them again. Nor does a vouch concern a reader that had its samples already.

// wholeRevisions is a station's last change of each kind that was not about one sensor.
type wholeRevisions struct{ any, reply uint32 }

// revise notes a change that may concern any of a station's sensors.
func (s *Store) revise(station int32) {
	s.revisions[station]++
	s.revisedWhole[station].any = s.revisions[station]
}

// reviseAwaited notes a vouch or another reply, which concerns only the sensors that were waiting for the station.
func (s *Store) reviseAwaited(station int32) {
	s.revisions[station]++
	s.revisedWhole[station].reply = s.revisions[station]
}

// reviseOne notes a change that concerns only one.
func (s *Store) reviseOne(station, sensor int32) {
	s.revisions[station]++
	s.revised[sensor] = s.revisions[station]
}

// Unchanged reports whether nothing has happened to some sensors of a station since it had that revision.
// The station's replies count only if the reader awaits one.
// A frame that speaks of other sensors may still have ended its silence, or narrowed the doubt about its clock.
func (s *Store) Unchanged(station int32, sensors []int32, since uint32, awaits bool) bool {
	// Revisions wrap around. One that is so old as to seem new costs only a read.
	later, whole := s.revisions[station]-since, s.revisedWhole[station]
	if whole.any-since-1 < later || awaits && whole.reply-since-1 < later {
		return false
	}
	for _, sensor := range sensors {
		if s.revised[sensor]-since-1 < later {
			return false
		}
	}
	return true
}
