package cluster

import (
	"testing"
	"time"
)

// One write of the real log takes up to three syncs. The time is simulated.
func TestKnownBugServersTakeMinutesToStartOnVerySlowDisks(t *testing.T) {
	w := quietWorld(t, 3)
	forEach(w, func(h *host) { h.kill(); h.fsync = 3 * 3 * time.Second })
	forEach(w, (*host).start)
	if took := w.expect("a leader", 10*time.Minute, w.settled); took < 45*time.Second {
		t.Errorf("they took only %v, so update docs/known-issues.md", took)
	}
}
