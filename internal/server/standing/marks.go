package standing

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
)

// markLasts is how long monitoring has to learn of a hold or a no that is over. packaging/alerts.yml looks back as far.
const markLasts = 10 * time.Minute

// Mark is how long ago a group of a decision last held, or last said no.
// It is an age, so that monitoring can order the marks of several servers by its own clock.
type Mark struct {
	Question, Group string
	Age             time.Duration
}

// marks has, for each group, the earliest that the last such round that this server has shown can have been asked.
type marks struct {
	heldAt, noAt map[string]clock.Time
}

func newMarks() marks { return marks{map[string]clock.Time{}, map[string]clock.Time{}} }

// mark keeps a group's two marks in the order in which they were shown, whatever the doubt about their times.
func (e *entry) mark(r *result) {
	for _, group := range Groups(r.Reply) {
		own, other := e.noAt, e.heldAt
		if e.holds(r, group.Value) {
			own, other = other, own
		} else if group.Verdict != api.No {
			continue
		}
		own[group.Value] = r.asked
		if before, ok := other[group.Value]; ok {
			own[group.Value] = max(r.asked, before.Add(time.Millisecond))
		}
	}
	maps.DeleteFunc(e.noAt, func(group string, at clock.Time) bool {
		old := r.asked.Sub(at) > markLasts
		if old && e.heldAt[group] < at {
			delete(e.heldAt, group)
		}
		return old
	})
}

// age allows for time that the clock may have lost. Mere doubt must not hide a hold that monitoring has yet to see.
func (m marks) age(by time.Duration) {
	if by >= clock.AnyLoss {
		clear(m.noAt)
		return
	}
	for _, times := range []map[string]clock.Time{m.heldAt, m.noAt} {
		for group, at := range times {
			times[group] = at.Add(-by)
		}
	}
}

// Marks gives the recent holds and noes, and the last hold of each alarm that is still on.
// A server that is out of touch gives no noes, since its clock may have stood still.
func (b *Scheduler) Marks(now clock.Time) (holds, noes []Mark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.entries {
		var on []string
		if b.current(now, e) {
			on = e.alarmsOn(e.shown)
			for group, at := range e.noAt {
				noes = append(noes, Mark{e.question.Name, group, now.Sub(at)})
			}
		}
		for group, at := range e.heldAt {
			if _, isOn := slices.BinarySearch(on, group); isOn || now.Sub(at) <= markLasts {
				holds = append(holds, Mark{e.question.Name, group, now.Sub(at)})
			}
		}
	}
	return holds, noes
}
