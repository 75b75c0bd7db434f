package standing

import (
	"strings"
	"testing"
)

// A server that wakes from a pause cuts the others' run to fit an old yes, although no round has said no since.
func TestKnownBugPausedServerShortensARunOfYes(t *testing.T) {
	for form, w := range map[string]*world{
		"its own round ends after the pause": newWorld(42000868, troubles{}),
		"a post has waited for it":           newWorld(42000569, troubles{members: true}),
	} {
		if err := w.play(); err == nil || !strings.Contains(err.Error(), "has dropped the alarm") {
			t.Errorf("%s: the seed no longer shows the bug: %v", form, err)
		}
	}
}
