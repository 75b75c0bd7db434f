package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// NoSample is later than every sample. It stands for none, where the oldest is sought.
const NoSample int64 = wire.Forever

// Dated is At with the oldest sample that the interval rests on, or NoSample.
func (v *View) Dated(sensor int32) (interval.Interval, Basis, int64) {
	if v.Known && v.sampleGroup.Kind == wire.Live {
		have, _, from := v.live(sensor)
		if v.use != Fresh {
			have, _, _ = v.At(sensor)
		}
		return have, Missing, from
	}
	have, basis, seq := v.At(sensor)
	if seq == 0 {
		return have, basis, NoSample
	}
	return have, basis, min(v.store.sensors[sensor].LatestSample, v.Of(sensor).First)
}

// TakenAt is the earliest that a sample was taken, on this server's clock, or Never for NoSample. Its value may be older: see Measured.
func (v *View) TakenAt(sample int64) clock.Time {
	if sample == NoSample {
		return clock.Never
	}
	return v.whenRead(clock.StartOf(sample, v.sampleGroup.SampleLength))
}

// whenRead is the earliest that the station's clock gave a reading, on this server's. It dates both ages and measurements.
func (v *View) whenRead(reading clock.Time) clock.Time {
	return v.ifItRan(reading).Add(-v.store.stations[v.sampleGroup.Station].leads.stoodSince(reading))
}

func (v *View) ifItRan(reading clock.Time) clock.Time {
	return v.Began.Add(reading.Sub(clock.StartOf(v.Last, v.sampleGroup.SampleLength)) - v.Doubt)
}

// TimeBetween is how much earlier than one periodic sample another was taken.
func (s *Store) TimeBetween(sampleGroup int32, earlier, later int64) time.Duration {
	if earlier == later {
		return 0
	}
	b := &s.sampleGroups[sampleGroup]
	from, to, leads := clock.StartOf(earlier, b.Period), clock.StartOf(later, b.Period), &s.stations[b.Station].leads
	return to.Sub(from) + leads.stoodSince(from) - leads.stoodSince(to)
}

// MeasuredFrom is the earliest that anything behind a sensor's interval can have been measured, or Never if nothing is.
// It is -Never for a polled sample that began before its station's first frame, so it bounds such a one and does not date it.
func (v *View) MeasuredFrom(sensor int32) clock.Time {
	_, _, sample := v.Dated(sensor)
	if sample == NoSample {
		return clock.Never
	}
	return v.EarliestMeasurement(sensor, sample)
}

// EarliestMeasurement is when a sample began, less the age that its device's values have had.
func (v *View) EarliestMeasurement(sensor int32, sample int64) clock.Time {
	at := v.Measured(sensor, sample)
	// A fed value is often older than this server's first frame. Taking it to be of any age would discard them all at each restart.
	if !v.store.sensors[sensor].isFed {
		start := clock.StartOf(sample, v.sampleGroup.SampleLength)
		at = min(at, v.store.stations[v.sampleGroup.Station].firstRead(start, v.ifItRan(start)).Add(-v.store.timingOf(sensor).lateness.Early))
	}
	return at
}

// Measured dates the value of a sensor's sample, or is Never for NoSample. It takes the station's clock to have run until its first frame.
func (v *View) Measured(sensor int32, sample int64) clock.Time {
	if sample == NoSample {
		return clock.Never
	}
	f := v.store.fedOf(sensor)
	if f == nil {
		return v.whenRead(clock.StartOf(sample, v.sampleGroup.SampleLength).Add(-v.store.timingOf(sensor).lateness.Early))
	}
	measured := v.store.measuredFrom(v.sampleGroup, sensor, sample)
	if f.OwnClock || v.sampleGroup.Kind != wire.Periodic {
		return v.whenRead(measured)
	}
	return v.ifItRan(measured).Add(-v.store.stations[v.sampleGroup.Station].leads.stoodSinceFed(measured))
}

// MeasuredBefore is a short cut to Measured, for polled sensors of one sample group whose oldest sample was taken at a time.
func (s *Store) MeasuredBefore(taken clock.Time, sampleGroup int32, sensors []int32) clock.Time {
	if s.sampleGroups[sampleGroup].timing.lateness.Early == 0 || taken == clock.Never {
		return taken
	}
	var early time.Duration
	for _, sensor := range sensors {
		early = max(early, s.timings[sensor].lateness.Early)
	}
	return taken.Add(-early)
}
