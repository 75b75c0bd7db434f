package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

// Neither the log nor any server's own file takes the hold.
func TestKnownBugHoldThatNoDiskHasIsUnknownAfterACrashOfAll(t *testing.T) {
	t.Parallel()
	w := newWorld(1, troubles{})
	s := newShift(w)
	w.shift, w.unsure, w.nextFaultAt, s.leaderless, s.diskless, s.calm = s, false, time.Hour, true, true, true
	s.expect("past the limit", hot, api.StateHolds)
	s.expect("inside the margin", warm, api.StateHolds)
	w.restartAll()
	w.nextFaultAt = time.Hour
	if s.expect("after the crash", warm, api.StateUnknown); w.mistake != nil {
		t.Errorf("update docs/known-issues.md if the bug has gone: %v", w.mistake)
	}
}
