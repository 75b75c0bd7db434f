package evidence

import "halden.example/bracket/internal/model/wire"

// Work is counted in reports, each of which takes about a microsecond to apply.
const (
	// A vouch extends vouchedPerReport sensors in that time.
	vouchedPerReport = 8
	// batchWork bounds a batch, since a server applies each in one piece.
	batchWork = 512
)

// Work is what it takes to apply a batch. Unlike its size, that counts the sensors which its vouches extend.
func (s *Store) Work(b *Batch) int {
	work := b.Size()
	for i := range b.Arrivals {
		for j := range b.Arrivals[i].Frames {
			work += s.vouchWork(&b.Arrivals[i].Frames[j])
		}
	}
	return work
}

func (s *Store) vouchWork(f *wire.Frame) int {
	if f.Vouch == nil {
		return 0
	}
	c := s.byName[f.Station]
	if c == nil || c.station < 0 {
		return 0
	}
	own := &s.Inventory.Stations[c.station]
	return int(own.End-own.First) / vouchedPerReport
}

// Batches divides arrivals, in their order, so that no batch takes long to apply. A frame is never divided.
func (s *Store) Batches(arrivals []Arrival) (batches []*Batch) {
	room := 0
	for i, a := range arrivals {
		for rest, first := a.Frames, true; first || len(rest) > 0; first = false {
			if room <= 0 {
				batches, room = append(batches, &Batch{Arrivals: make([]Arrival, 0, min(len(arrivals)-i, batchWork))}), batchWork
			}
			fit := 0
			for ; fit < len(rest) && room > 0; fit++ {
				room -= rest[fit].Entries() + s.vouchWork(&rest[fit])
			}
			a.Frames, rest = rest[:fit:fit], rest[fit:]
			last := batches[len(batches)-1]
			last.Arrivals = append(last.Arrivals, a)
		}
	}
	return batches
}
