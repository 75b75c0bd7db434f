package inventory

import (
	"fmt"
	"math"

	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/wire"
)

// OnDemand is the Read of a sensor that is read only when a query needs it.
const OnDemand = "on_demand"

// Kind is how the field and the servers treat the sensor.
func (s *Sensor) Kind() wire.Kind {
	switch {
	case s.Read != OnDemand:
		return wire.Periodic
	case s.Source == "":
		return wire.Stepped
	default:
		return wire.Live
	}
}

func (s *Sensor) parseRead(cell string) error {
	switch squash(columnName(cell)) {
	case squash(OnDemand):
		s.Read = OnDemand
	case "periodic", "eachperiod":
		s.Read = ""
	default:
		return errRead(cell)
	}
	return nil
}

func errRead(cell string) error {
	return fmt.Errorf("%s is %.40q; it must be %s, periodic or empty, unless the column is headed %s%[1]s to keep it as a label", fieldRead, cell, OnDemand, labelMark)
}

func (s *Sensor) checkRead() error {
	switch {
	case s.Read == "":
		return nil
	case s.Read != OnDemand:
		return errRead(s.Read)
	case math.IsInf(s.MaxRate, 1):
		return fmt.Errorf("a sensor that is read %s needs a %s; without one it must be read each period, so leave %s empty", OnDemand, fieldMaxRate, fieldRead)
	}
	return nil
}

// checkStep refuses a register that jumps by more than its rate allows, since its reads would seem more exact than they are.
func (s *Sensor) checkStep(parsed source.Source) error {
	register, ok := parsed.(source.Register)
	if !ok || s.Read != OnDemand {
		return nil
	}
	// The margin is for rounding.
	if needed := 1000 * register.FixedStep() / s.MaxRate; needed > milliseconds(s.Period)*(1+1e-9) {
		return fmt.Errorf("its register moves in steps of %v, which %s × the period does not cover; raise %s to %.0f, or leave %s empty",
			register.FixedStep(), fieldMaxRate, fieldPeriod, math.Ceil(needed), fieldRead)
	}
	return nil
}

func isBit(parsed source.Source) bool {
	switch p := parsed.(type) {
	case source.Register:
		return p.Table.HoldsBits() || p.Bit >= 0
	case source.Object:
		return p.Bit >= 0
	}
	return false
}
