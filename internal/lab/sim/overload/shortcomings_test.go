package overload

import (
	"testing"
	"time"
)

// Only two of this site's seven field processes are behind the link.
func TestKnownBugFirstWaveOfExactQuestionsRefusesOtherCallers(t *testing.T) {
	t.Parallel()
	if a := randomJam(156).play(t); a.before < 0.95 || a.during > 0.7 {
		t.Errorf("update docs/known-issues.md if the bug has gone: %v", a)
	}
}

func TestKnownBugFloodOfNewCountsOnOneCoreCostsOthersAnswers(t *testing.T) {
	t.Parallel()
	got := overload{seed: 1, kind: counts, servers: 1, cores: 1, partitions: 4, times: 10, lasts: 3 * time.Second}.play()
	if got.after < got.before-noise || got.during >= got.before-noise {
		t.Errorf("update docs/known-issues.md if the bug has gone: %v", got)
	}
}
