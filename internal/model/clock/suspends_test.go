package clock

import (
	"testing"
	"time"
)

func TestSuspendsAreCountedAndWallClockStepsAreNot(t *testing.T) {
	const ms = time.Millisecond
	kernel := time.Hour
	counter := newSuspendCounter(func() time.Duration { return kernel })
	var wallLead time.Duration
	for _, step := range []struct{ suspend, wallStep, want time.Duration }{
		{},
		{suspend: 90 * ms, want: 90 * ms},
		{wallStep: time.Minute, want: 90 * ms},
		{suspend: 10 * ms, wallStep: -time.Hour, want: 100 * ms},
		{suspend: -ms, want: 100 * ms}, // a reading that erred low
	} {
		kernel += step.suspend
		wallLead += step.suspend + step.wallStep
		if got := counter.total(wallLead); got != step.want {
			t.Errorf("after %+v, the total is %v", step, got)
		}
	}
}

func TestNowIncludesSuspends(t *testing.T) {
	defer func(kept *suspendCounter) { suspends = kept }(suspends)
	before := Now()
	suspends = &suspendCounter{ask: func() time.Duration { return time.Hour }}
	suspends.wallLead.Store(int64(-time.Hour))
	if passed := Now().Sub(before); passed < time.Hour-time.Millisecond {
		t.Errorf("%v passed over an hour's suspend", passed)
	}
}
