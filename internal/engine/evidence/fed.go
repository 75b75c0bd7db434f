package evidence

import (
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// A fed sensor's readings and promises are of the values that its station was told, and the truth may be a deadband away.
// They are widened as they become evidence. So all evidence is about the truth, and whatever reads it needs no special case.

// fed is what only such a sensor has.
type fed struct {
	source.Feeding
	// earlier is the one that measured replaced, which a slow round may still need.
	measured, earlier wire.Measured
}

var notMeasured = wire.Measured{Sample: NoSample}

// feed is also for a polled sensor that has a deadband.
func (s *Store) feed(index int32, feeding source.Feeding) {
	if s.feds == nil {
		s.feds = make([]fed, len(s.sensors))
	}
	s.feds[index], s.sensors[index].isFed, s.sensors[index].deadband = fed{feeding, notMeasured, notMeasured}, feeding.IsFed(), feeding.Deadband
}

// fedOf is nil unless the sensor is fed.
func (s *Store) fedOf(index int32) *fed {
	if s.feds == nil || !s.sensors[index].isFed {
		return nil
	}
	return &s.feds[index]
}

// Deadband is zero unless the sensor declares one. It spares other sensors a visit to state that is seldom in the cache.
func (sensor *Sensor) Deadband(sampleGroup *SampleGroup) float64 {
	if !sampleGroup.Fed {
		return 0
	}
	return sensor.deadband
}

// stretchedTo is the limits, stretched to hold all that a reading outside them may stand for.
func (sensor *Sensor) stretchedTo(reading float64) interval.Interval {
	if !isValue(sensor.Limits, reading) {
		return sensor.Limits
	}
	return sensor.Limits.Hull(sensor.around(reading))
}

// around is all that a value may stand for, whatever the limits.
func (sensor *Sensor) around(v float64) interval.Interval {
	if sensor.deadband == 0 && !sensor.isFed {
		return interval.Point(v)
	}
	return interval.Point(v).Widen(sensor.deadband).Meet(interval.Interval{Lo: -open, Hi: open})
}

func (s *Store) eachFed(station int32, visit func(sampleGroup *SampleGroup, index int32, f *fed)) {
	for b := s.stations[station].FirstSampleGroup; b < s.stations[station].EndSampleGroup; b++ {
		sampleGroup := &s.sampleGroups[b]
		for i := sampleGroup.First; i < sampleGroup.End && sampleGroup.Fed; i++ {
			if f := s.fedOf(i); f != nil {
				visit(sampleGroup, i, f)
			}
		}
	}
}

// HasFed reports whether any of a station's sensors is fed.
func (s *Store) HasFed(station int32) (found bool) {
	s.eachFed(station, func(*SampleGroup, int32, *fed) { found = true })
	return found
}

// takeMeasured must come before the evidence of the same frame.
func (s *Store) takeMeasured(station int32, frame *wire.Frame) {
	if frame.Snapshot {
		s.eachFed(station, func(_ *SampleGroup, _ int32, f *fed) { f.measured, f.earlier = notMeasured, notMeasured })
	}
	for _, m := range frame.Measured {
		if f := s.fedOf(s.Inventory.Stations[station].First + int32(m.Sensor)); f != nil {
			f.measured, f.earlier = m, f.measured
		}
	}
	if len(frame.Measured) > 0 {
		s.revise(station)
	}
}

// measuredFrom is the earliest that a fed sensor's sample was measured, on its station's clock.
func (s *Store) measuredFrom(sampleGroup *SampleGroup, index int32, k int64) clock.Time {
	at := clock.StartOf(k, sampleGroup.SampleLength).Add(-s.timingOf(index).lateness.Early)
	for _, m := range [...]wire.Measured{s.feds[index].measured, s.feds[index].earlier} {
		// A live sensor's say only when it was asked.
		if k >= m.Sample && sampleGroup.Kind == wire.Periodic {
			at = max(at, m.At)
		}
	}
	return at
}
