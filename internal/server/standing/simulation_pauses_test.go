package standing

import (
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

func TestPauseWithinALongDeadlineShortensNoRunOfYes(t *testing.T) {
	t.Parallel()
	tried := []uint64{53000014} // This once failed.
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		tried = append(tried, seed)
	}
	for _, seed := range tried {
		w := newWorld(seed, troubles{})
		for i := range w.questions {
			w.questions[i].DeadlineMs = 5000
		}
		if err := w.playPauses(); err != nil {
			t.Errorf("-run %s -seed %d -seeds 1: %v", t.Name(), seed, err)
		}
	}
}
