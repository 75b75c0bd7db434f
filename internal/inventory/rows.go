package inventory

// Len counts the sensors.
func (v *Inventory) Len() int { return len(v.Sensors) }

// At returns a sensor's row. ID and Numbers are quicker.
func (v *Inventory) At(sensor int32) Sensor { return v.Sensors[sensor] }

// ID returns a sensor's.
func (v *Inventory) ID(sensor int32) string { return v.Sensors[sensor].ID }

// Numbers returns the cells of a sensor that are not text. Callers must not change them.
func (v *Inventory) Numbers(sensor int32) *Sensor { return &v.Sensors[sensor] }

// List is At for every sensor. Callers must not change it.
func (v *Inventory) List() []Sensor { return v.Sensors }

// IsOutOfService reports whether a sensor has such a mark.
func (v *Inventory) IsOutOfService(sensor int32) bool { return v.Sensors[sensor].OutOfService != "" }

// LeastCost is that of a station's cheapest sensor.
func (v *Inventory) LeastCost(station Station) float64 {
	least := v.Numbers(station.First).Cost
	for i := station.First; i < station.End; i++ {
		least = min(least, v.Numbers(i).Cost)
	}
	return least
}
