package inventory

import (
	"fmt"
	"math"

	"halden.example/bracket/internal/model/wire"
)

// These are the Read of a sensor that is read only when a query needs it.
const (
	// OnDemand sensors widen by their rates between reads.
	OnDemand = "on_demand"
	// WhenAsked sensors stand for a period after each request, and then at their limits.
	WhenAsked = "when_asked"
)

// Kind is how the field and the servers treat the sensor.
func (s Sensor) Kind() wire.Kind { return kindOf(s.Read, s.Source) }

func kindOf(read, source string) wire.Kind {
	switch {
	case read == "":
		return wire.Periodic
	case read == OnDemand && source == "":
		return wire.Stepped
	default:
		return wire.Live
	}
}

func (s *Sensor) checkRead() error {
	switch {
	case s.Read == "" || s.Read == WhenAsked:
		return nil
	case s.Read != OnDemand:
		return fmt.Errorf("%s is %.40q; it must be %s, %s or empty", FieldRead, s.Read, OnDemand, WhenAsked)
	case math.IsInf(s.MaxRate, 1):
		return fmt.Errorf("a sensor that is read %s needs a %s; without one, make %s %s, or leave it empty to read each period", OnDemand, FieldMaxRate, FieldRead, WhenAsked)
	}
	return nil
}
