package evidence

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/flow"
)

// waitSteadily brings a process's frames for 400 ms, each after the same wait in its link.
func (b *bench) waitSteadily(wait time.Duration, a answers) (told, allowed time.Duration) {
	process, now := b.process(1), midway(3)
	for i := range 400 {
		now = now.Add(time.Millisecond)
		if a.leftAt, a.cameAt = now, now; i > 0 {
			a.leftAt = now.Add(-wait)
		}
		b.noteAnswers(now, process, a)
	}
	if !b.Flow.IsNarrow(now, &process.Gauge) {
		return -1, 0
	}
	told, _ = b.LinkQueue(now, 1)
	return told, b.Lateness(now, process)
}

// The frames have only vouches, which must count as the link's load.
func TestOnlyAQueueOfOver100MsHasAProcessTakeTurns(t *testing.T) {
	for wait, turns := range map[time.Duration]bool{80 * time.Millisecond: false, 120 * time.Millisecond: true} {
		told, allowed := newBench(t).waitSteadily(wait, answers{vouched: true})
		if told < 0 || (told > 0) != turns || (allowed >= flow.LongQueue) != turns {
			t.Errorf("with waits of %v, the process is told of %v, and %v is allowed for its answers", wait, told, allowed)
		}
	}
}
