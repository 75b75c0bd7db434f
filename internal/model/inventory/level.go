package inventory

import (
	"fmt"

	"halden.example/bracket/internal/model/inventory/source"
)

// BeyondLevel1 says what a program of level 1 could not read in the sensor's row. It is empty if there is nothing.
func (s *Sensor) BeyondLevel1() string {
	switch {
	case s.Read == WhenAsked:
		return fmt.Sprintf("sensor %q is read %s", s.ID, WhenAsked)
	case source.SchemeOf(s.Source) == source.DNP3:
		return fmt.Sprintf("sensor %q is read over DNP3", s.ID)
	}
	return ""
}

// BeyondLevel1 is that of the first such sensor.
func (v *Inventory) BeyondLevel1() string {
	for i := range int32(max(len(v.reads.ends), len(v.sources.ends))) {
		s := Sensor{ID: v.ID(i), Read: v.reads.at(i), Source: v.sources.at(i)}
		if what := s.BeyondLevel1(); what != "" {
			return what
		}
	}
	return ""
}
