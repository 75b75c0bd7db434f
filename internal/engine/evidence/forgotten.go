package evidence

import (
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// Last readings are kept only in memory. After a restart, a sensor may have been shown anywhere within the limits that it then had.
// So an edit that cuts into those is taken to leave out its last reading, unless it has been heard since.

// nothingForgotten is for a sensor whose whole past is known.
var nothingForgotten interval.Interval

// Forget says that replies may have shown readings of which this store has no trace.
func (s *Store) Forget() {
	for i := range int32(len(s.Sensors)) {
		s.Sensors[i].forgotten = s.declared(i)
	}
}

// forgottenOf is nothing for a sensor that is taking samples, since that tells of its own accord if it is outside new limits.
func (s *Store) forgottenOf(index int32) interval.Interval {
	sensor := &s.Sensors[index]
	if sensor.last != anywhere || s.SampleGroups[sensor.SampleGroup].Kind == wire.Periodic && sensor.Heard && !sensor.Bad && sensor.SilentSince == clock.Never {
		return nothingForgotten
	}
	return sensor.forgotten
}

func (t *Trace) forgotten() interval.Interval {
	return interval.Interval{Lo: t.ForgottenLow, Hi: t.ForgottenHigh}
}

// deniedBy returns where the sensor may have been, and reports whether limits deny what replies may have shown of that.
func (t *Trace) deniedBy(limits interval.Interval) (was interval.Interval, denied bool) {
	if was = t.forgotten(); was != nothingForgotten {
		return was, limits.Hull(was) != limits
	}
	return t.last(), apart(t.last(), limits)
}
