package evidence

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// A round may speak of an instant at which a sensor was further outside its limits than it is now.
// So limits that have been narrowed still apply to the instants before that.

// formerLimits held at some time before until.
type formerLimits struct {
	interval.Interval
	until clock.Time
}

// Limits is all that bounds a sensor at the view's instant without a sample.
func (v *View) Limits(sensor int32) interval.Interval {
	limits := v.store.limitsSince(sensor, v.at)
	if v.sampleGroup.Kind != wire.Periodic {
		return v.checkedLimits(sensor, limits)
	}
	return limits
}

// limitsSince holds all the limits that a sensor has had since a time.
func (s *Store) limitsSince(index int32, at clock.Time) interval.Interval {
	sensor := &s.sensors[index]
	limits := sensor.Limits
	if !sensor.narrowed {
		return limits
	}
	for _, former := range s.breaches[index].former {
		if at < former.until {
			limits = limits.Hull(former.Interval)
		}
	}
	return limits
}

// HadWiderLimits reports whether the limits of any of some sensors depend on the instant.
func (s *Store) HadWiderLimits(sensors []int32) bool {
	return len(s.breached) > 0 && slices.ContainsFunc(sensors, func(sensor int32) bool { return s.sensors[sensor].narrowed })
}

// widestLimits is for evidence that may be of any instant that a round can take.
func (s *Store) widestLimits(index int32) interval.Interval {
	return s.limitsSince(index, -clock.Never)
}

// setLimits makes every change of a sensor's limits.
func (s *Store) setLimits(index int32, limits interval.Interval) {
	b, sensor := s.breaches[index], &s.sensors[index]
	both := limits.Hull(sensor.Limits)
	if both != limits {
		b.former = append(b.former, formerLimits{sensor.Limits, s.now})
	}
	if both != sensor.Limits {
		s.dropAnchor(index)
		s.refute(s.StationOf(index))
	}
	sensor.Limits, sensor.narrowed = limits, len(b.former) > 0
}

func (s *Store) forgetFormer(now clock.Time, index int32) {
	b := s.breaches[index]
	b.former = slices.DeleteFunc(b.former, func(f formerLimits) bool { return now.Sub(f.until) > Memory+Slack })
	s.sensors[index].narrowed = len(b.former) > 0
}

// refute notes that a limit or a rate of one of a station's sensors has turned out false, and so may all that was tallied from it.
func (s *Store) refute(station int32) {
	s.Refutations++
	s.stations[station].Refuted = s.Refutations
}
