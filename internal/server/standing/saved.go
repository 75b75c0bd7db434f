package standing

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// SavedAlarm carries a hold over a restart, which monitoring may not have seen, or may need to hear the end of.
type SavedAlarm struct {
	Question string    `json:"question"`
	Group    string    `json:"group,omitempty"`
	Digest   uint64    `json:"digest"`
	Held     time.Time `json:"held"`
	Cleared  time.Time `json:"cleared,omitzero"`
	Replaced bool      `json:"replaced,omitzero"`
}

// Unsaved signals that an alarm has gone on or off.
func (b *Scheduler) Unsaved() <-chan struct{} { return b.unsaved }

func (b *Scheduler) noteUnsaved() {
	select {
	case b.unsaved <- struct{}{}:
	default:
	}
}

// Save gives the alarms that are on, or have held and been cleared lately. Its two times are one moment.
func (b *Scheduler) Save(now clock.Time, wall time.Time) (saved []SavedAlarm) {
	b.mu.Lock()
	defer b.mu.Unlock()
	add := func(name string, groups alarms) {
		for group, a := range groups {
			if a.isOn() {
				saved = append(saved, SavedAlarm{name, group, a.query, wall.Add(a.heldAt.Sub(now)), time.Time{}, false})
			} else if a.heldAt != unmarked && a.isClearingNews(now) {
				saved = append(saved, SavedAlarm{name, group, a.query, wall.Add(a.heldAt.Sub(now)), wall.Add(a.clearedAt.Sub(now)), a.replaced})
			}
		}
	}
	for _, e := range b.entries {
		add(e.question.Name, e.alarms)
	}
	for name, groups := range b.unlisted {
		add(name, groups)
	}
	return saved
}

// Load takes what an earlier start saved. Call it before Use.
func (b *Scheduler) Load(now clock.Time, wall time.Time, saved []SavedAlarm) {
	b.mu.Lock()
	defer b.mu.Unlock()
	date := func(t time.Time) clock.Time {
		if t.After(wall) { // The wall clock has gone back, so it may be of any age.
			return now.Add(-clock.AnyLoss)
		}
		return now.Add(-min(wall.Sub(t), clock.AnyLoss))
	}
	for _, s := range saved {
		a := &alarm{heldAt: date(s.Held), clearedAt: unmarked, query: s.Digest, replaced: s.Replaced}
		if !s.Cleared.IsZero() {
			a.clearedAt, a.inferred = max(date(s.Cleared), a.heldAt.Add(time.Millisecond)), true
		}
		if b.unlisted[s.Question] == nil {
			b.unlisted[s.Question] = alarms{}
		}
		b.unlisted[s.Question][s.Group] = a
	}
}
