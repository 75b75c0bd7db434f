package standing

import (
	"strings"
	"testing"
	"time"
)

func TestNoAlarmDropsWhenAServerWakesFromAPause(t *testing.T) {
	for form, w := range map[string]*world{
		"its own round ends after the pause": newWorld(42000868, troubles{}),
		"a post has waited for it":           newWorld(42000569, troubles{members: true}),
	} {
		if err := w.play(); err != nil {
			t.Errorf("%s: %v", form, err)
		}
	}
}

// playPauses has no fault but pauses, each of which begins during a round.
func (w *world) playPauses() error {
	w.nextFaultAt = time.Hour
	for next := 10 * time.Second; w.now < time.Minute && w.mistake == nil; w.step() {
		if m := pick(w, w.machines...); w.now > next && len(m.running) > 0 {
			w.pause(m, w.now+time.Second+w.upTo(2*time.Second))
			next = m.stoppedUntil + 3*time.Second
		}
		if w.now > 9*time.Second && w.now%TickEvery == 0 {
			w.wantAlarms()
		}
	}
	return w.mistake
}

func TestNoAlarmDropsWhileServersPauseInTurn(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		if err := newWorld(seed, troubles{}).playPauses(); err != nil {
			t.Errorf("-run %s -seed %d -seeds 1: %v", t.Name(), seed, err)
		}
	}
}

// The first yes after a no ends after the pause, and cuts the others' run to that time, since a no could have lasted as long.
func TestKnownBugPauseWithinALongDeadlineShortensARunOfYes(t *testing.T) {
	w := newWorld(53000014, troubles{})
	for i := range w.questions {
		w.questions[i].DeadlineMs = 5000
	}
	if err := w.playPauses(); err == nil || !strings.Contains(err.Error(), "has dropped the alarm") {
		t.Errorf("the seed no longer shows the bug: %v", err)
	}
}
