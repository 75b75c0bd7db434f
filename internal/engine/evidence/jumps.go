package evidence

import "halden.example/bracket/internal/model/interval"

// A value after a jump shows that a rate is broken. So from the first word of a jump until the log has the broken rate, or the
// station has excused it, the sensor's evidence is its limits. The values are kept aside, so that none need be read again.

// AwaitsLog reports whether the sensor's latest value may be neither shown nor acknowledged yet.
func (sensor *Sensor) AwaitsLog() bool { return sensor.Unlogged || sensor.JumpWithheld }

func (sensor *Sensor) awaitsVerdict() bool { return sensor.rateDoubted && !sensor.jumpExcused }

// judgeJump must follow each change in what is known of a sensor's rate.
func (s *Store) judgeJump(index int32) {
	b, sensor := s.breachesOf(index), &s.sensors[index]
	withheld := sensor.awaitsVerdict() && b.logged.Rate == nil || b.rateIsUnlogged()
	if withheld == sensor.JumpWithheld {
		return
	}
	sampleGroup := &s.sampleGroups[sensor.SampleGroup]
	for k, aside := range b.aside {
		if c := &s.row(sampleGroup, int64(k))[index-sampleGroup.First]; aside.mark != 0 && c.holds(int64(aside.sample)) {
			c.Interval = c.Meet(aside.Interval)
		}
	}
	s.write(index, func(sensor draft) { sensor.Latest, sensor.JumpWithheld = s.latestAside(index), withheld })
	b.aside = nil
	s.revise(sampleGroup.Station)
}

// keepAside takes the evidence about sample k of a sensor whose jump is withheld, and returns what stands in for it.
func (s *Store) keepAside(index int32, k int64, value interval.Interval, mark uint32) interval.Interval {
	b, sensor := s.breaches[index], &s.sensors[index]
	rowMask := s.sampleGroups[sensor.SampleGroup].rowMask
	if b.aside == nil {
		b.aside = make([]cell, rowMask+1)
	}
	b.aside[k&rowMask] = cell{Interval: value, sample: uint32(k), mark: mark}
	return value.Hull(sensor.Limits)
}

// latestAside is what the sensor's Latest would be if nothing were withheld.
func (s *Store) latestAside(index int32) interval.Interval {
	sensor := &s.sensors[index]
	if sensor.JumpWithheld && s.breaches[index].aside != nil {
		if c := &s.breaches[index].aside[sensor.LatestSample&s.sampleGroups[sensor.SampleGroup].rowMask]; c.holds(sensor.LatestSample) {
			return sensor.Latest.Meet(c.Interval)
		}
	}
	return sensor.Latest
}
