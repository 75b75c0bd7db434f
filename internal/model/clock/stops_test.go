package clock

import (
	"testing"
	"time"
)

func TestClockCountsAsHavingRunOnlyIfAStopWouldHaveShown(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		idle, lost, delay time.Duration
		ran, steady       bool
	}{
		"no stop":                   {time.Hour, 0, 0, true, true},
		"a proven stop":             {time.Second, time.Second, 0, false, false},
		"a stop within the drift":   {time.Hour, time.Second, 0, false, false},
		"a stop behind a stall":     {time.Second, time.Second, 2 * time.Second, false, true},
		"a witness that began anew": {time.Minute, -time.Minute, 0, false, false},
	} {
		var s Stops
		now := Time(10 * ms)
		s.Answered(now, 0)
		s.Hear(now, now.Add(-5*ms))
		from := now
		for ; now.Sub(from) < c.idle; now = now.Add(time.Second) {
			s.Hear(now, now.Add(-5*ms))
		}
		left := now
		now = now.Add(10*ms + c.delay)
		s.Answered(now, left-1)
		s.Answered(now, left)
		s.Hear(now, left.Add(5*ms+c.lost))
		if until, steady := s.RanUntil(from); steady != c.steady || (steady && until == left) != c.ran {
			t.Errorf("with %s, it ran until %v of %v, and steady is %v", name, until, left, steady)
		}
	}
}
