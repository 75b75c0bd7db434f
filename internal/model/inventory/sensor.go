// Package inventory is the list of sensors: what each measures, where it is attached and what it costs to contact.
package inventory

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// Sensor is one row of the inventory. Its labels are kept by the Inventory.
type Sensor struct {
	ID       string
	Station  string
	Quantity string
	Unit     string
	Limits   interval.Interval
	Period   time.Duration
	// MaxRate is the most that the value can change per second. It is +Inf if none is declared.
	MaxRate float64
	Cost    float64
	// Latency is the typical round trip of a probe.
	Latency time.Duration
	// Source names the device register or node to read. It is empty for a simulated sensor.
	Source string
	// Read is OnDemand, WhenAsked, or empty for a sensor that is read each period.
	Read string
	// Assume is the words for the facts that are stated of the source, and in force. Row.Stated also has those that wait.
	Assume string
	// OutOfService is the reason given for taking the sensor out. It is empty while the sensor is in service.
	OutOfService string
}

// Station is a run of Inventory.Sensors, from First up to but excluding End.
type Station struct {
	Name       string
	First, End int32
}

// StreamingCost is the field cost per second of sending every sample.
func (s *Sensor) StreamingCost() float64 { return s.Cost / s.Period.Seconds() }

// Spec returns the part of the sensor that the field needs to know.
func (s Sensor) Spec() wire.Spec {
	if s.Read == WhenAsked {
		s.MaxRate = math.Inf(1) // It is kept for when the sensor is read otherwise.
	}
	return wire.Spec{
		ID: s.ID, Unit: s.Unit, Min: s.Limits.Lo, Max: s.Limits.Hi, Period: s.Period, MaxRate: s.MaxRate, Source: s.Source, Kind: s.Kind(), Assume: s.Assume,
	}
}
