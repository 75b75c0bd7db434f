package stutter

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

func TestCatchingUpOutlastsASecondFreezeButNotALackOfCPU(t *testing.T) {
	const late = 50 * time.Millisecond
	var f Freeze
	now, waits := clock.Time(0).Add(late), 0
	f.Woke(0, now)
	for wait := f.CatchUp(now); wait > 0 && waits < 100; wait = f.CatchUp(now) {
		due := now.Add(wait)
		now, waits = due.Add(late), waits+1
		f.Woke(due, now)
	}
	if waits < 2 || waits > mostFreezes {
		t.Errorf("it waited %d times", waits)
	}
}
