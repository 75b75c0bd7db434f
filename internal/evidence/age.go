package evidence

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

// NoSample is later than every sample. It stands for none, where the oldest is sought.
const NoSample int64 = wire.Forever

// Dated is At with the oldest sample that the interval rests on, or NoSample.
func (v *View) Dated(sensor int32) (interval.Interval, Basis, int64) {
	if v.Known && v.sampleGroup.Kind == wire.Live {
		have, _, from := v.live(sensor)
		return have, Missing, from
	}
	have, basis, seq := v.At(sensor)
	if seq == 0 {
		return have, basis, NoSample
	}
	return have, basis, min(v.store.Sensors[sensor].LatestSample, v.Of(sensor).First)
}

// TakenAt is the earliest that a sample was taken, on this server's clock, or Never for NoSample.
// For a live sensor it is when the device was asked, less the age of its value.
func (v *View) TakenAt(sample int64) clock.Time {
	if sample == NoSample {
		return clock.Never
	}
	at := v.Began.Add(-v.Doubt - time.Duration(v.Last-sample)*v.sampleGroup.SampleLength)
	if v.sampleGroup.Kind == wire.Live {
		return at.Add(v.sampleGroup.Period) // That a device may show a value late is no part of a read's age.
	}
	return at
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
	began := v.Began.Add(-v.Doubt - time.Duration(v.Last-sample)*v.sampleGroup.SampleLength)
	state, station, start := &v.store.Sensors[sensor], &v.store.Stations[v.sampleGroup.Station], clock.StartOf(sample, v.sampleGroup.SampleLength)
	if !state.isFed {
		return station.firstRead(start, began).Add(-v.store.timingOf(sensor).lateness.Early)
	}
	// A value is often older than this server's first frame. Taking it to be of any age would discard them all at each restart.
	measured := v.store.measuredFrom(v.sampleGroup, sensor, sample)
	return began.Add(measured.Sub(start) - station.leads.stoodSince(measured))
}
