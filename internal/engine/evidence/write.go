package evidence

// The sketches, the lags and each sample group's summary repeat parts of the sensors, so that readers need not visit those.
// Only a draft may change such a part, and only write makes a draft. So no caller has to remember which cache to refresh.

// draft is a sensor that is being changed.
type draft struct {
	*Sensor
	index int32
}

// write changes one sensor, and then all that repeats it. Calls may nest.
// It touches nothing of another station, since several cores may be applying frames.
func (s *Store) write(index int32, change func(sensor draft)) {
	sensor := &s.sensors[index]
	wasLag := sensor.Lag
	change(draft{sensor, index})
	s.drawSketch(&s.sketches[index], sensor, index)
	if sensor.Lag != wasLag || sensor.isUnhealthy() != sensor.countedUnhealthy {
		s.refreshHealth(index, wasLag)
	}
	if sensor.Carried() {
		s.sampleGroups[sensor.SampleGroup].Carries = true
	}
}
