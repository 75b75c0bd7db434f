package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

func TestBoundOnLatenessRecoversFromAnOverrunLine(t *testing.T) {
	m, k := new(member), int64(0)
	m.period = time.Second
	for _, late := range []time.Duration{950 * time.Millisecond, 750 * time.Millisecond} {
		for range 3 * steadyReads {
			k++
			m.timeRead(k, clock.StartOf(k, m.period), clock.StartOf(k, m.period).Add(late), true)
		}
		if m.lateness.Late < late || m.lateness.Late > late+m.period/8 {
			t.Errorf("reads that are %v late have a bound of %v", late, m.lateness.Late)
		}
	}
}
