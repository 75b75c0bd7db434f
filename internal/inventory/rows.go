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
