package prospect

import (
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// A query with sampled_after has a floor. To its round, evidence that may have been measured before that is no evidence:
// the sensor stands at its limits, and is probed or vouched for like any other of which nothing is known.

// Dated is View.Dated, for the evidence that the round may use.
func (s *Setting) Dated(sensor int32) (interval.Interval, evidence.Basis, int64) {
	if s.belowFloor(sensor) {
		return s.View.Limits(sensor), evidence.Missing, evidence.NoSample
	}
	return s.View.Dated(sensor)
}

// At is the same for View.At.
func (s *Setting) At(sensor int32) (interval.Interval, evidence.Basis, uint32) {
	if s.belowFloor(sensor) {
		return s.View.Limits(sensor), evidence.Missing, 0
	}
	return s.View.At(sensor)
}

func (s *Setting) belowFloor(sensor int32) bool {
	return s.Floored && s.View.MeasuredFrom(sensor) < s.Floor
}

// OldestMeasurement dates the evidence that the round may use.
func (s *Setting) OldestMeasurement(sensors []int32) clock.Time {
	oldest := clock.Never
	for _, sensor := range sensors {
		_, _, sample := s.Dated(sensor)
		oldest = min(oldest, s.View.Measured(sensor, sample))
	}
	return oldest
}

// PastOldSample is the round's own instant, unless only a later one can give the sensor a measurement above the floor.
func (s *Setting) PastOldSample(sensor int32) clock.Time {
	view, period := &s.View, s.SampleGroup.Period
	switch last := s.Store.Probe(sensor); {
	case !view.Known || s.Now >= s.SilentAt:
	case s.SampleGroup.Kind == wire.Live:
		if last.Sent && !last.InFlight && last.SentAt >= s.Instant.At && s.belowFloor(sensor) {
			// Its read was dated back. Nothing says when the device will show a newer value, so the pauses grow.
			pause := max(s.Floor.Sub(view.MeasuredFrom(sensor)), s.Now.Sub(s.Floor)-period, period/4)
			return s.Now.Add(max(evidence.Slack, min(pause, s.FirstReplyBy.Sub(s.Now)/2)))
		}
	case view.EarliestMeasurement(sensor, view.Last) < s.Floor:
		return clock.NoLater(view.Began, period) // It may have come from a cache.
	case view.EarliestMeasurement(sensor, view.First) < s.Floor:
		return PastBoundary(view, s.Deadline)
	}
	return s.Instant.At
}
