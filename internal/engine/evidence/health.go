package evidence

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// One silent or slow sensor must not make its neighbours dear to read, so the health of all is also kept in two bytes each.

// Unhealthy is the lag of a sensor that is silent, bad, withheld, out of range or out of service. It fits no deadline.
const Unhealthy = math.MaxUint16 * time.Millisecond

// Lag is at least the sensor's own, or else Unhealthy.
func (s *Store) Lag(sensor int32) time.Duration {
	return time.Duration(s.lagsMs[sensor]) * time.Millisecond
}

// summarize must follow each change of a sensor's health or lag.
func (s *Store) summarize(sampleGroup *SampleGroup) {
	sampleGroup.Troubled, sampleGroup.SlowestLag = false, 0
	for i := sampleGroup.First; i < sampleGroup.End; i++ {
		sensor := &s.sensors[i]
		lag := min(sensor.Lag+time.Millisecond-1, Unhealthy)
		if sensor.Bad || sensor.OutOfRange || sensor.JumpWithheld || sensor.OutOfService || sensor.SilentSince != clock.Never {
			sampleGroup.Troubled, lag = true, Unhealthy
		}
		s.lagsMs[i] = uint16(lag / time.Millisecond)
		sampleGroup.SlowestLag, sampleGroup.Carries = max(sampleGroup.SlowestLag, sensor.Lag), sampleGroup.Carries || sensor.Carried()
	}
}
