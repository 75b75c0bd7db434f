package feeding

import (
	"strings"
	"testing"
	"time"
)

func TestPaddedAgesDropNoNewerValue(t *testing.T) {
	try(t, func(seed uint64) *world {
		w := newWorld(seed)
		for _, f := range w.feeders {
			f.pad, f.punctual, f.tells = w.between(200*ms, 3*time.Second), true, seed%2 == 0
		}
		return w
	})
}

func TestExactAgesKeepTheirOrderThroughRepeatedStops(t *testing.T) {
	try(t, newWorldOfRepeatedStops)
}

// Only the server's messages from within the stop prove it, since the stall makes the next ones late.
func TestKnownBugStallJustAfterAStopMarksASoundRate(t *testing.T) {
	t.Parallel()
	w := newWorldOfRepeatedStops(44001873)
	if w.suffer(10 * time.Second); len(w.faults) == 0 {
		t.Error("the seed no longer shows the bug, so find another or update docs/known-issues.md")
	}
	for _, fault := range w.faults {
		if !strings.Contains(fault, "was found not to") {
			t.Error(fault)
		}
	}
}

func newWorldOfRepeatedStops(seed uint64) *world {
	w := newWorld(seed)
	for _, f := range w.feeders {
		f.tells = seed%2 == 0
	}
	w.stopRepeatedly()
	return w
}

func (w *world) stopRepeatedly() {
	for at := 3 * time.Second; at < 26*time.Second; at += w.between(300*ms, 8*time.Second) {
		w.after(at, func() {
			w.machine.stoppedUntil = max(w.machine.stoppedUntil, w.now.Add(w.between(20*ms, 3*time.Second)))
			w.tracef("stopped clock, until %v", w.machine.stoppedUntil.Sub(0))
		})
	}
}
