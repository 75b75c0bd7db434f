package node

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
)

// Each question is new, since one that recurs has its device read ahead.
func TestKnownBugDeviceIsRefusedLongAfterASlowRead(t *testing.T) {
	m := newMeters(t, meterCount, 4*time.Second)
	m.ask(`max(level{id="p000"})`, 5, 10*time.Second)
	m.trip = 20 * ms
	seconds := 0
	for ; seconds < pointsEach && m.ask(fmt.Sprintf(`sum(level{id="p%03d"})`, seconds), 0.15, time.Second).Status != api.Answer; seconds++ {
		m.pass(time.Second)
	}
	if t.Logf("it was refused for %d s", seconds); seconds == pointsEach {
		t.Error("it never recovered")
	} else if seconds < 3 {
		t.Error("it soon recovered, so update docs/known-issues.md")
	}
}
