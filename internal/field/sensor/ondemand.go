package sensor

import (
	"math"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

// OnDemand numbers the reads of a sensor that keeps no promise and no history, and checks them against its rate.
type OnDemand struct {
	limits     interval.Interval
	step       float64
	seq        uint32
	rateBroken bool
	// last is the latest good reading, or NaN. It was true no earlier than sample lastFrom.
	last     float64
	lastFrom int64
}

// NewOnDemand returns a sensor that has not been read.
func NewOnDemand(spec wire.Spec) *OnDemand {
	return &OnDemand{limits: interval.Interval{Lo: spec.Min, Hi: spec.Max}, step: spec.MaxStep(), last: math.NaN()}
}

// Report takes a reading that was true in some sample from one through another. NaN is a bad one.
func (s *OnDemand) Report(index uint16, from, through int64, reading float64) *wire.Report {
	if s.limits.Contains(reading) {
		s.rateBroken = s.rateBroken || math.Abs(reading-s.last) > s.step*float64(through-min(from, s.lastFrom))
		s.last, s.lastFrom = reading, from
	}
	s.seq++
	return &wire.Report{Sensor: index, Seq: s.seq, Sample: from, Values: []float64{reading}, RateBroken: s.rateBroken}
}
