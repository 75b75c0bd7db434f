package evidence

import (
	"halden.example/bracket/internal/engine/fetch"
	"halden.example/bracket/internal/wire"
)

// FetchBank fetches what View reads.
func (s *Store) FetchBank(station, bank int32) {
	fetch.Value(&s.Stations[station])
	fetch.Value(&s.Banks[bank])
}

// FetchSketches fetches those of n sensors, from first on.
func (s *Store) FetchSketches(first, n int32) { fetch.Slice(s.sketches[first : first+n]) }

// Fetch fetches what Held reads.
func (v *View) Fetch(sensor int32) {
	if v.row != nil {
		fetch.Value(&v.row[sensor-v.bank.First])
	}
}

// Fetch fetches all but the profile.
func (sensor *Sensor) Fetch() { fetch.Value(&sensor.state) }

// FetchFor fetches the sensors that Apply will change. The frame need not fit.
func (s *Store) FetchFor(station int32, f *wire.Frame) {
	own := &s.Inventory.Stations[station]
	sensors, sketches := s.Sensors[own.First:own.End], s.sketches[own.First:own.End]
	fetch.Value(&s.Banks[s.Stations[station].FirstBank])
	for i := range f.Reports {
		if sensor := int(f.Reports[i].Sensor); sensor < len(sensors) {
			fetch.Value(&sensors[sensor])
			fetch.Value(&sketches[sensor])
			fetch.Slice(f.Reports[i].Values)
		}
	}
	if f.Vouch == nil && !f.Snapshot {
		return
	}
	fetch.Slice(sketches)
	for i := range sensors {
		fetch.Value(&sensors[i].proof)
	}
}
