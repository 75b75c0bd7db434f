package sensor

import (
	"math"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// OnDemand numbers the reads of a sensor that keeps no promise and no history.
// It checks them against its rate, unless it is live: only its station can tell how long that value has had to move.
type OnDemand struct {
	limits     interval.Interval
	step       float64
	live       bool
	seq        uint32
	rateBroken bool
	// last is the latest good reading, or NaN. It was of sample lastSample.
	last       float64
	lastSample int64
}

// NewOnDemand returns a sensor that has not been read.
func NewOnDemand(spec wire.Spec) *OnDemand {
	return &OnDemand{limits: interval.Interval{Lo: spec.Min, Hi: spec.Max}, step: spec.MaxStep(), live: spec.Kind == wire.Live, last: math.NaN()}
}

// Report takes the reading of a sample, or a live one that was true no earlier. NaN is a bad one.
func (s *OnDemand) Report(index uint16, sample int64, reading float64) *wire.Report {
	if !s.live && s.limits.Contains(reading) {
		s.rateBroken = s.rateBroken || math.Abs(reading-s.last) > s.step*float64(max(0, sample-s.lastSample))
		s.last, s.lastSample = reading, sample
	}
	s.seq++
	return &wire.Report{Sensor: index, Seq: s.seq, Sample: sample, Values: []float64{reading}, RateBroken: s.rateBroken}
}
