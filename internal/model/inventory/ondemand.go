package inventory

import (
	"fmt"
	"math"

	"halden.example/bracket/internal/model/wire"
)

// OnDemand is the Read of a sensor that is read only when a query needs it.
const OnDemand = "on_demand"

// Kind is how the field and the servers treat the sensor.
func (s Sensor) Kind() wire.Kind { return kindOf(s.Read, s.Source) }

func kindOf(read, source string) wire.Kind {
	switch {
	case read != OnDemand:
		return wire.Periodic
	case source == "":
		return wire.Stepped
	default:
		return wire.Live
	}
}

func (s *Sensor) checkRead() error {
	switch {
	case s.Read == "":
		return nil
	case s.Read != OnDemand:
		return fmt.Errorf("%s is %.40q; it must be %s or empty", FieldRead, s.Read, OnDemand)
	case math.IsInf(s.MaxRate, 1):
		return fmt.Errorf("a sensor that is read %s needs a %s; without one it must be read each period, so leave %s empty", OnDemand, FieldMaxRate, FieldRead)
	}
	return nil
}
