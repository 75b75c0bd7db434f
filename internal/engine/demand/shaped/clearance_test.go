package shaped

import (
	"slices"
	"testing"
	"time"
)

func TestSlowSensorsBandKeepsAStepClearOfABusyThreshold(t *testing.T) {
	s, ask := countedSite(t, 50.5, 53.5, 50.5, 40)
	s.store.Sensor(2).Lag = time.Millisecond
	s.pass(10, ask)
	if below, above, quick := s.store.Sensor(0).Promise, s.store.Sensor(1).Promise, s.store.Sensor(2).Promise; below.Hi > 51.5 || above.Lo <= 52.5 || quick.Hi <= 51.5 {
		t.Errorf("the bands end at %g, %g and %g", below.Hi, above.Lo, quick.Hi)
	}
	for sensor := range int32(4) {
		state := s.store.Sensor(sensor)
		state.LatestSample, state.Latest.Hi = clearEvery, max(state.Latest.Hi, min(52, state.Reading+2))
	}
	if renewed := s.Renewals(s.now); !slices.Contains(renewed, 0) || slices.Contains(renewed, 2) || slices.Contains(renewed, 3) {
		t.Errorf("%v are renewed", renewed)
	}
}
