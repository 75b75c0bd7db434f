package inventory

import "halden.example/bracket/internal/interval"

//go:generate go tool msgp -file excursion.go -o excursion_gen.go -io=false -tests=false
//msgp:tuple Excursion

// Excursion is a reading outside a sensor's limits. It names its sensor, so that it outlasts any one inventory.
type Excursion struct {
	ID      string  `json:"id"`
	Source  string  `json:"source"`
	Reading float64 `json:"reading"`
}

// Excursion returns the one that stretched the sensor's limits to these.
func (s *Sensor) Excursion(stretched interval.Interval) Excursion {
	if stretched.Lo < s.Limits.Lo {
		return Excursion{s.ID, s.Source, stretched.Lo}
	}
	return Excursion{s.ID, s.Source, stretched.Hi}
}

// In returns the sensor and its stretched limits. The excursion no longer applies if the sensor is gone,
// is read from elsewhere, or now has limits that hold the reading.
func (x Excursion) In(v *Inventory) (sensor int32, limits interval.Interval, applies bool) {
	sensor, found := v.Find(x.ID)
	if !found {
		return 0, limits, false
	}
	row := &v.Sensors[sensor]
	limits = row.Limits.Stretch(x.Reading)
	return sensor, limits, row.Source == x.Source && limits != row.Limits
}
