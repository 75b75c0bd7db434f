package evidence

// A large station sends tens of frames a second, and most speak of a few sensors. A reader that read some others
// need not read them again.

// revise notes a change that may concern any of a station's sensors.
func (s *Store) revise(station int32) {
	s.Revisions[station]++
	s.revisedAll[station] = s.Revisions[station]
}

// reviseOne notes a change that concerns only one.
func (s *Store) reviseOne(station, sensor int32) {
	s.Revisions[station]++
	s.revised[sensor] = s.Revisions[station]
}

// Unchanged reports whether nothing has happened to some sensors of a station since it had that revision.
// A frame that speaks of other sensors may still have ended its silence, or narrowed the doubt about its clock.
func (s *Store) Unchanged(station int32, sensors []int32, since uint32) bool {
	// Revisions wrap around. One that is so old as to seem new costs only a read.
	later := s.Revisions[station] - since
	if s.revisedAll[station]-since-1 < later {
		return false
	}
	for _, sensor := range sensors {
		if s.revised[sensor]-since-1 < later {
			return false
		}
	}
	return true
}
