package inventory

import "fmt"

// BeyondLevel1 says what a program of level 1 could not read in the sensor's row. It is empty if there is nothing.
func (s *Sensor) BeyondLevel1() string {
	if s.Read == WhenAsked {
		return fmt.Sprintf("sensor %q is read %s", s.ID, WhenAsked)
	}
	return ""
}

// BeyondLevel1 is that of the first such sensor.
func (v *Inventory) BeyondLevel1() string {
	for i := range int32(len(v.reads.ends)) {
		s := Sensor{ID: v.ID(i), Read: v.reads.at(i)}
		if what := s.BeyondLevel1(); what != "" {
			return what
		}
	}
	return ""
}
