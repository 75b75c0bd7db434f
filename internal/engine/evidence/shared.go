package evidence

// SharedCost is the field cost that no one query asked for: each sensor's pushes, and each station's other exchanges.
type SharedCost struct{ Pushes, Stations []float32 }

// TakeSharedCost returns what has been spent since it was last called.
func (s *Store) TakeSharedCost() SharedCost {
	taken := s.shared
	s.shared = SharedCost{make([]float32, len(s.sensors)), make([]float32, len(s.stations))}
	return taken
}

func (s *Store) spendAtStation(station int32, cost float64) {
	s.Totals.StationCost += cost
	s.shared.Stations[station] += float32(cost)
}

func (s *Store) spendOnPush(sensor int32) {
	s.Totals.Pushes++
	s.Totals.SensorCost += s.sensors[sensor].Cost
	s.shared.Pushes[sensor] += float32(s.sensors[sensor].Cost)
}
