package station

import (
	"math"
	"testing"
	"time"
)

func TestOnlyAValueMakesSamplesSeemEarly(t *testing.T) {
	for _, value := range []float64{math.NaN(), 0} {
		y := newYard()
		m := &y.stations[0].members[0]
		y.Reading(y.now, 0, 0, y.now.Sample(m.period), y.now.Add(-5*time.Second), 0, value)
		if early := m.lateness.Early; (early == 0) != math.IsNaN(value) {
			t.Errorf("after a slow read of %v, samples may be %v early", value, early)
		}
	}
}
