package evidence

import "halden.example/bracket/internal/model/clock"

// NoteTry must be told of each probe, from any server.
func (s *Store) NoteTry(at clock.Time, probed int32) {
	tried := []int32{probed}
	if request := s.Layout.RequestOf(probed); request != nil {
		tried = request.Sensors
	}
	for _, index := range tried {
		if sensor := &s.sensors[index]; !sensor.Heard && !sensor.tried {
			sensor.tried, sensor.triedAt = true, at
		}
	}
}

// TriedInVain reports whether an unheard sensor's first probe is overdue. Later ones do not put that off.
func (sensor *Sensor) TriedInVain(now clock.Time) bool {
	return sensor.tried && now.Sub(sensor.triedAt) >= Overdue
}

// OnTrial reports whether a sensor has had its first probe, and that is not yet overdue.
func (sensor *Sensor) OnTrial(now clock.Time) bool { return sensor.tried && !sensor.TriedInVain(now) }

// GivenUp reports whether an on-demand sensor is known to be silent. Until a station has timed a sensor's first reply, it takes a slow one for silent.
func (sensor *Sensor) GivenUp(now clock.Time) bool {
	return sensor.SilentSince != clock.Never && (sensor.Heard || now.Sub(sensor.SilentSince) >= Overdue)
}
