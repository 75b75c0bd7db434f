package evidence

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/query"
)

// relistAfter is how late a sensor may be counted as unreachable. A recovery counts at once.
const relistAfter = 100 * time.Millisecond

// Trouble is what is wrong in the field, whether or not it blocks any question.
type Trouble struct {
	// Unreachable includes the sensors that are out of service.
	Unreachable, OutOfRange query.Spans
	listedAt                clock.Time
}

// Trouble is good until the next call. It takes time in proportion to the number of sample groups, and of sensors in troubled ones.
func (s *Store) Trouble(now clock.Time) *Trouble {
	t := &s.trouble
	if now.Add(-relistAfter) < t.listedAt {
		return t
	}
	t.Unreachable, t.OutOfRange, t.listedAt = t.Unreachable[:0], t.OutOfRange[:0], now
	for b := range s.SampleGroups {
		sampleGroup := &s.SampleGroups[b]
		lost := s.Lost(now, sampleGroup.Station)
		if lost {
			t.Unreachable = t.Unreachable.With(query.Span{First: sampleGroup.First, End: sampleGroup.End})
		}
		for i := sampleGroup.First; i < sampleGroup.End && sampleGroup.Troubled; i++ {
			sensor, only := &s.Sensors[i], query.Span{First: i, End: i + 1}
			if !lost && (sensor.OutOfService || now.Sub(sensor.SilentSince) >= Overdue) {
				t.Unreachable = t.Unreachable.With(only)
			}
			if sensor.OutOfRange {
				t.OutOfRange = t.OutOfRange.With(only)
			}
		}
	}
	return t
}

// Lost reports whether a station has been silent for so long that all its sensors are unreachable.
func (s *Store) Lost(now clock.Time, station int32) bool {
	if state := &s.Stations[station]; state.OnDemand && state.Synced && now.Sub(state.lostSince()) >= Overdue {
		return true // It may have been asked for a reply only much later.
	}
	at, since := s.SilentAt(station)
	return now >= at && now.Sub(since) >= Overdue
}
