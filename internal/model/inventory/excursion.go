package inventory

import "halden.example/bracket/internal/model/interval"

// Excursion is a reading outside a sensor's limits. It names its sensor, so that it outlasts any one inventory.
type Excursion struct {
	ID      string  `json:"id"`
	Source  string  `json:"source"`
	Reading float64 `json:"reading"`
	// Unnamed says that the reading is not yet safe to show, and that this one only stands in for it.
	Unnamed bool `json:"-"`
}

// Excursions returns those that stretched the sensor's limits to these, one for each end.
func (s Sensor) Excursions(stretched interval.Interval) (all []Excursion) {
	for _, end := range [...]float64{stretched.Lo, stretched.Hi} {
		if !s.Limits.Contains(end) {
			all = append(all, Excursion{ID: s.ID, Source: s.Source, Reading: end})
		}
	}
	return all
}

// In returns the sensor and its stretched limits. The excursion no longer applies if the sensor is gone,
// is read from elsewhere, or now has limits that hold the reading.
func (x Excursion) In(v *Inventory) (sensor int32, limits interval.Interval, applies bool) {
	sensor, found := v.Find(x.ID)
	if !found {
		return 0, limits, false
	}
	row := v.At(sensor)
	limits = row.Limits.Stretch(x.Reading)
	return sensor, limits, row.Source == x.Source && limits != row.Limits
}
