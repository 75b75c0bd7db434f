package evidence

import (
	"slices"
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
	// stations had some trouble at listedAt, or have changed since. outdated says that one has.
	stations []int32
	listedAt clock.Time
	outdated bool
}

// Trouble is good until the next call. It takes time in proportion to the number of sensors in troubled stations,
// and now and then to the number of stations.
func (s *Store) Trouble(now clock.Time) *Trouble {
	t := &s.trouble
	if now.Add(-relistAfter) >= t.listedAt {
		t.stations, t.listedAt, t.outdated = t.stations[:0], now, true
		for i := range int32(len(s.Stations)) {
			t.stations = append(t.stations, i)
		}
	}
	if t.outdated {
		slices.Sort(t.stations)
		t.Unreachable, t.OutOfRange, t.outdated = t.Unreachable[:0], t.OutOfRange[:0], false
		t.stations = slices.DeleteFunc(slices.Compact(t.stations), func(station int32) bool { return !s.listTrouble(now, station) })
	}
	return t
}

// note has a station looked at again.
func (t *Trouble) note(station int32, stations int) {
	if t.outdated = true; len(t.stations) < 2*stations {
		t.stations = append(t.stations, station)
	} else {
		t.listedAt = -clock.Never
	}
}

// listTrouble reports whether the station has any.
func (s *Store) listTrouble(now clock.Time, station int32) (troubled bool) {
	t, state, lost := &s.trouble, &s.Stations[station], s.Lost(now, station)
	for b := state.FirstSampleGroup; b < state.EndSampleGroup; b++ {
		sampleGroup := &s.SampleGroups[b]
		if troubled = troubled || sampleGroup.Troubled; lost {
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
	return troubled || lost
}

// Lost reports whether a station has been silent for so long that all its sensors are unreachable.
func (s *Store) Lost(now clock.Time, station int32) bool {
	if state := &s.Stations[station]; state.OnDemand && state.Synced && now.Sub(state.lostSince()) >= Overdue {
		return true // It may have been asked for a reply only much later.
	}
	at, since := s.SilentAt(station)
	return now >= at && now.Sub(since) >= Overdue
}
