package standing

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
)

// doubts holds each unknown inside a margin to its two causes: a restart, or a round that found the value past the limit.
// Either must have come since the round by which every server had shown a no.
type doubts struct {
	shift *shift
	// starts has each server's last known scheduler.
	starts      map[int]*Scheduler
	restartedAt time.Duration
	hotAt       map[string]time.Duration
	// noAt is the instant of each server's last no.
	noAt map[shownPart]time.Duration
}

type shownPart struct {
	server int
	sensor string
}

func (d *doubts) look() {
	w := d.shift.w
	for id, value := range d.shift.values {
		if value == hot {
			d.hotAt[id] = w.now
		}
	}
	for _, m := range w.machines {
		if d.starts[m.id] != m.Scheduler {
			d.starts[m.id], d.restartedAt = m.Scheduler, w.now
		}
		if w.now >= m.stoppedUntil && w.now%TickEvery == m.phase {
			d.lookAt(m)
		}
	}
}

func (d *doubts) lookAt(m *machine) {
	w := d.shift.w
	status, _ := m.Status(w.clock(m), "groups")
	for i, group := range Groups(status.Reply) {
		if group.Verdict != api.No {
			continue
		}
		switch part := status.Parts[i]; part.State {
		case api.StateNo:
			d.noAt[shownPart{m.id, group.Value}] = milliseconds(int(status.Reply.InstantMs))
		case api.StateUnknown:
			knownAt := w.now
			for _, other := range w.machines {
				knownAt = min(knownAt, d.noAt[shownPart{other.id, group.Value}])
			}
			if max(d.restartedAt, d.hotAt[group.Value]) < knownAt {
				w.fail("at %v server %d doubts %s, which all knew to be off at %v", w.now, m.id, group.Value, knownAt)
			}
		}
	}
}

func playDoubts(seed uint64) *world {
	w := newWorld(seed, troubles{harsh: true})
	w.shift = newShift(w)
	d := doubts{shift: w.shift, starts: map[int]*Scheduler{}, hotAt: map[string]time.Duration{}, noAt: map[shownPart]time.Duration{}}
	for ; w.now < faultsEnd+18*time.Second && w.mistake == nil; w.step() {
		w.shift.step()
		d.look()
	}
	return w
}

func TestOnlyARestartOrAYesPutsANoInDoubtUnderAnyFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		if w := playDoubts(seed); w.mistake != nil {
			t.Errorf("-run %s -seed %d -seeds 1, with servers %v: %v", t.Name(), seed, w.lists, w.mistake)
		}
	}
}

// One server restarts and shows a no, and a second is cut off two seconds later.
func TestKnownBugCutSoonAfterARestartPutsANoInDoubt(t *testing.T) {
	if w := playDoubts(94100025); w.mistake == nil || !strings.Contains(w.mistake.Error(), "doubts") {
		t.Errorf("the seed gives %v, so find another or update docs/known-issues.md", w.mistake)
	}
}

// A server holds a yes that it could show to nobody. Later rounds inside the margin then come from the others, each only once.
func TestAHolderCutsOnlyAResultThatIsNotYetAgreed(t *testing.T) {
	for agreed, want := range map[bool]api.State{true: api.StateNo, false: api.StateUnknown} {
		r := newRoom(t, 0)
		r.run(3 * time.Second)
		r.questions, r.reply = newRoom(t, 1).questions, no
		r.questions[0].ForMs, r.questions[0].ClearMargin = 0, 20
		r.run(3 * time.Second)
		r.want(api.StateNo, 3)

		b := r.schedulers[3]
		take := func(o Outcome) {
			r.now = r.now.Add(time.Millisecond)
			o.Asked = int64(r.now)
			b.take(b.entries[0], &result{o, r.clock(3), r.clock(3)}, o.Server)
		}
		take(Outcome{Server: 3, Reply: yes, Runs: map[string]time.Duration{"": 0}, Off: allBut([]string{""})})
		take(Outcome{Server: 1, Reply: no, Off: allBut(nil), Holders: []int{1}, Agreed: agreed})
		r.want(want, 3)
	}
}
