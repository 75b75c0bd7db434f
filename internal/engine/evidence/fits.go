package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	// longestSpan is longer than any process runs, and short enough that sums of a few cannot overflow.
	longestSpan = 10 * 365 * 24 * time.Hour
	// longestLag is more than any deadline allows for.
	longestLag = time.Hour
)

// fits reports whether a frame speaks only of the station's own sensors, and of times that arithmetic is safe on.
// A station can lie about its own sensors, but must not reach past their limits or harm any other's evidence.
func (s *Store) fits(station int32, f *wire.Frame) bool {
	own := &s.Inventory.Stations[station]
	ok := isReading(f.Sampling)
	longest := time.Duration(1)
	for b := s.stations[station].FirstSampleGroup; b < s.stations[station].EndSampleGroup; b++ {
		longest = max(longest, s.sampleGroups[b].SampleLength)
	}
	safe := clock.Never.Sample(longest) // Below that, there is no need to wait for the sensor's state.
	check := func(sensor uint16, sample int64) {
		if ok = ok && int32(sensor) < own.End-own.First; ok && (sample <= -safe || safe <= sample) {
			last := clock.Never.Sample(s.sampleGroups[s.sensors[own.First+int32(sensor)].SampleGroup].SampleLength)
			ok = -last < sample && sample < last
		}
	}
	for i := range f.Reports {
		check(f.Reports[i].Sensor, f.Reports[i].Sample)
		ok = ok && f.Reports[i].Seq > 0 && len(f.Reports[i].Values) > 0
	}
	for i := range f.Promises {
		check(f.Promises[i].Sensor, 0)
	}
	for _, health := range f.Health {
		check(health.Sensor, 0)
		ok = ok && health.Lag >= 0 && isSpan(health.SilentFor)
	}
	for _, row := range f.Rows {
		for _, reading := range row.Readings {
			check(reading.Sensor, row.Sample)
		}
	}
	for _, t := range f.Timings {
		check(t.Sensor, 0)
		ok = ok && isSpan(t.Late) && isSpan(t.Before) && isSpan(t.Early) && t.Late <= t.Before && isReading(t.From) && isReading(t.Since)
	}
	for _, u := range f.Unread {
		check(u.Sensor, 0)
		ok = ok && isReading(u.Until)
	}
	for _, m := range f.Measured {
		check(m.Sensor, m.Sample)
		ok = ok && isReading(m.At)
	}
	for _, sensor := range f.Resent {
		check(sensor, 0)
	}
	if f.Vouch == nil {
		return ok
	}
	for i, behind := range f.Vouch.Behind {
		check(behind.Sensor, behind.Through)
		ok = ok && (i == 0 || f.Vouch.Behind[i-1].Sensor < behind.Sensor)
	}
	return ok && isReading(f.Vouch.Through)
}

func isSpan(d time.Duration) bool { return 0 <= d && d < longestSpan }

func isReading(t clock.Time) bool { return -clock.Never <= t && t < clock.Never }

// usable turns a promise whose band would not be finite into none, which is always true.
func usable(p wire.Promise) wire.Promise {
	if !p.Sound() {
		return wire.Promise{}
	}
	return p
}
