package overload

import (
	"fmt"
	"testing"
	"time"
)

// At these rates the engine is always behind, and keeps up only by sharing each round among several queries.
func TestRecurringQuestionsAreAllAnsweredByAnEngineThatIsBehind(t *testing.T) {
	for _, o := range []overload{
		{partitions: 1, times: 0.6},
		{partitions: 4, times: 0.5, stall: time.Second},
		{partitions: 1, times: 0.6, stall: time.Second, habits: habits{names: 400}},
	} {
		o.seed, o.kind, o.servers, o.cores, o.lasts = 1, recurrent, 1, 2, 6*time.Second
		t.Run(fmt.Sprintf("%d partitions, %d names, stall of %v", o.partitions, 1+o.names, o.stall), func(t *testing.T) {
			t.Parallel()
			if got := o.play(); got.err != nil || got.late > 0 || got.answers < (1-noise)*o.rate() {
				t.Errorf("at %.0f a second: %v", o.rate(), got)
			}
		})
	}
}

func TestKnownBugStreamThatAsksFarTooMuchGetsLateReplies(t *testing.T) {
	t.Parallel()
	got := overload{seed: 1, kind: recurrent, servers: 1, cores: 2, partitions: 1, times: 50, lasts: 2 * time.Second}.play()
	if t.Log(got); got.after < got.before-noise {
		t.Error("the site did not recover")
	}
	if got.late == 0 {
		t.Error("no reply was late, so update docs/known-issues.md")
	}
}
