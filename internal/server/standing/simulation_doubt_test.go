package standing

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
)

// edit changes a question in a way that keeps its alarms.
func (w *world) edit() {
	w.questions = slices.Clone(w.questions)
	w.questions[w.IntN(len(w.questions))].EveryMs++
}

func TestNoServerSaysNoInsideTheMarginOfAHoldThatNoDiskHas(t *testing.T) {
	t.Parallel()
	tried := []uint64{92001970} // A server shows a hold as it wakes, starts afresh, and is sent the result before it.
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		tried = append(tried, seed)
	}
	for _, seed := range tried {
		w := newWorld(seed, troubles{harsh: true, members: seed%3 == 0, clocks: seed%2 == 0})
		w.shift = newShift(w)
		for w.shift.leaderless, w.shift.diskless = true, true; w.now < faultsEnd+13*time.Second && w.mistake == nil; w.step() {
			w.shift.step()
			for _, m := range w.machines {
				if w.now < m.stoppedUntil || w.now%TickEvery != m.phase || !w.shift.look(m) || w.now > faultsEnd {
					continue
				}
				if w.IntN(4) == 0 {
					w.edit()
				}
				if w.IntN(4) == 0 {
					w.restartAll()
				} else {
					w.strike(pick(w, m, pick(w, w.machines...)))
				}
			}
		}
		if w.mistake != nil {
			t.Errorf("-run %s -seed %d -seeds 1, with servers %v: %v", t.Name(), seed, w.lists, w.mistake)
		}
	}
}

// expect gives the whole plant one value for a while, and then wants one state of it everywhere.
func (s *shift) expect(when string, value float64, state api.State) {
	w := s.w
	for _, id := range plant {
		s.values[id] = value
	}
	for until := w.now + 9*time.Second; w.now < until; {
		w.step()
	}
	for _, m := range w.machines {
		for _, status := range m.Statuses(w.clock(m)) {
			for _, id := range plant {
				if part, _ := partOf(status, id); part.State != state {
					w.fail("%s, server %d has %s %s as %s, and not %s", when, m.id, status.Name, id, part.State, state)
				}
			}
		}
	}
}

func TestOnlyARestartOfMostServersPutsANoInsideTheMarginInDoubt(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w := newWorld(seed, troubles{})
		s := newShift(w)
		w.shift, w.unsure, w.nextFaultAt, s.leaderless, s.diskless, s.calm = s, false, time.Hour, true, true, true
		questions := w.questions
		w.questions = nil
		s.expect("with no questions", warm, api.StateNo)
		w.questions = questions
		s.expect("once they are added", warm, api.StateNo)
		s.expect("past the limit", hot, api.StateHolds)
		s.expect("clear of the margin", cool, api.StateNo)
		for _, m := range w.machines {
			w.restart(m)
			s.expect("in a rolling restart", warm, api.StateNo)
		}
		w.edit()
		s.expect("after an edit", warm, api.StateNo)
		w.restartAll()
		w.nextFaultAt = time.Hour
		s.expect("after a restart of all", warm, api.StateUnknown)
		s.expect("clear of the margin again", cool, api.StateNo)
		s.expect("back inside it", warm, api.StateNo)
		if w.mistake != nil {
			t.Errorf("-run %s -seed %d -seeds 1, with servers %v: %v", t.Name(), seed, w.lists, w.mistake)
		}
	}
}

// The search under any faults must allow an unknown inside the margin. This one allows none.
func TestOneFaultAtATimeLeavesNoDoubtInsideTheMargin(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w := newWorld(seed, troubles{})
		s := newShift(w)
		w.shift, w.unsure, s.leaderless, s.diskless, s.calm = s, false, true, true, true
		s.expect("before any fault", cool, api.StateNo)
		for _, id := range plant {
			s.values[id] = warm
		}
		for w.now < settledAt {
			w.step()
		}
		if s.expect("after the faults", warm, api.StateNo); w.mistake != nil {
			t.Errorf("-run %s -seed %d -seeds 1, with servers %v: %v", t.Name(), seed, w.lists, w.mistake)
		}
	}
}
