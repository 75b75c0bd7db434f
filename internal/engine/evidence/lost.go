package evidence

import "halden.example/bracket/internal/model/clock"

// A new generation brings back no station. One that was lost cannot say so itself, so the servers that knew pass it on.

// LostAmong lists the stations from first until end that are lost at some time.
func (s *Store) LostAmong(at clock.Time, first, end int) (lost []LostStation) {
	for i := first; i < end; i++ {
		if s.Lost(at, int32(i)) {
			_, since := s.SilentAt(int32(i))
			lost = append(lost, LostStation{s.Inventory.Stations[i].Name, at.Sub(since)})
		}
	}
	return lost
}

// AdoptLost takes another store's list, which is as of at, for the stations that this one has never heard.
func (s *Store) AdoptLost(at clock.Time, lost []LostStation) {
	for _, l := range lost {
		if i, listed := s.Find(l.Name); listed && s.stations[i].Process == nil {
			s.stations[i].OwedSince = min(s.stations[i].OwedSince, at.Add(-l.SilentFor))
			s.changed(i)
		}
	}
}
