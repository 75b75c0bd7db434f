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

func (sensor *Sensor) isUnhealthy() bool {
	return sensor.Bad || sensor.OutOfRange || sensor.JumpWithheld || sensor.OutOfService || sensor.SilentSince != clock.Never
}

func (sensor *Sensor) lagMs() uint16 {
	if sensor.isUnhealthy() {
		return uint16(Unhealthy / time.Millisecond)
	}
	return uint16(min(sensor.Lag+time.Millisecond-1, Unhealthy) / time.Millisecond)
}

// refreshHealth is write's, for a sensor whose health or lag has changed.
func (s *Store) refreshHealth(index int32, wasLag time.Duration) {
	sensor := &s.sensors[index]
	sampleGroup := &s.sampleGroups[sensor.SampleGroup]
	sampleGroup.unhealthy += int32(bit(sensor.isUnhealthy())) - int32(bit(sensor.countedUnhealthy))
	sampleGroup.Troubled, sensor.countedUnhealthy, s.lagsMs[index] = sampleGroup.unhealthy > 0, sensor.isUnhealthy(), sensor.lagMs()
	if sampleGroup.Troubled {
		s.trouble.noneCanLapse = false
		s.relist(sampleGroup.Station)
	}
	if sensor.Lag >= sampleGroup.SlowestLag {
		sampleGroup.SlowestLag = sensor.Lag
	} else if wasLag == sampleGroup.SlowestLag {
		sampleGroup.SlowestLag = s.slowestLag(sampleGroup)
	}
}

// slowestLag is for a sample group in which no lag has risen. Frames list sensors in order, so an equal one is soonest found from the end.
func (s *Store) slowestLag(sampleGroup *SampleGroup) (slowest time.Duration) {
	for i := sampleGroup.End - 1; i >= sampleGroup.First && slowest < sampleGroup.SlowestLag; i-- {
		slowest = max(slowest, s.sensors[i].Lag)
	}
	return slowest
}
