package inventory

// Inventory is an immutable, valid list of sensors. Everything else names a sensor by its index in Sensors.
type Inventory struct {
	// Sensors is sorted by station, then period, then quantity, then ID.
	Sensors  []Sensor
	Stations []Station
}
