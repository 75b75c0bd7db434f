package inventory

import "halden.example/bracket/internal/wire"

// Spec returns the part of the sensor that the field needs to know.
func (s *Sensor) Spec() wire.Spec {
	return wire.Spec{ID: s.ID, Unit: s.Unit, Min: s.Limits.Lo, Max: s.Limits.Hi, Period: s.Period, MaxRate: s.MaxRate, Source: s.Source}
}
