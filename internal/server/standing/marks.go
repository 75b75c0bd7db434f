package standing

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// An alarm is on from a hold until it is cleared: by a no, by the question's removal, or by another query that lacks its group.
// Marks tell monitoring when each last happened. They belong to the question's name, so they outlast its edits.

const (
	// markLasts is how long monitoring has to learn of a hold that is over. packaging/alerts.yml looks back as far.
	markLasts = 10 * time.Minute
	// endLasts is how long it has to learn of an alarm's end. The rules remember the alarm through a day's outage.
	endLasts = 24*time.Hour + markLasts
	unmarked = -clock.Never
)

// Mark is how long ago a group of a decision last held, or was last cleared.
// It is an age, so that monitoring can order the marks of several servers by its own clock.
type Mark struct {
	Question, Group string
	Age             time.Duration
}

// alarm is what this server has shown of one group. Each time is the earliest that it can have been.
type alarm struct {
	heldAt, clearedAt clock.Time
	// query is the hash of the last that had this group.
	query uint64
	// inferred says that clearedAt is not the time of a no that this start has shown. It then yields to any result in which the alarm is on.
	inferred bool
	// replaced says that clearedAt is when another query was asked. It does not yield to this group's own query, if that comes back,
	// since a server that missed both edits still has the alarm on. A later hold outranks it by its time.
	replaced bool
}

// alarms is by group.
type alarms map[string]*alarm

func (a *alarm) isOn() bool { return a.heldAt > a.clearedAt }

func (a *alarm) wasReplacedAfter(r *result) bool { return a.replaced && a.clearedAt > r.askedBy }

func isRecent(now, mark clock.Time) bool { return mark >= now.Add(-markLasts) }

// isClearingNews reports whether monitoring may yet need the last clearing.
func (a *alarm) isClearingNews(now clock.Time) bool {
	return isRecent(now, a.clearedAt) || a.heldAt != unmarked && a.clearedAt >= now.Add(-endLasts) && !a.isOn()
}

// raise and clear keep a group's two marks in the order in which they were shown, whatever the doubt about their times.
// Neither goes back, since a result may be shown again with more doubt.
func (b *Scheduler) raise(a *alarm, at clock.Time) {
	if !a.isOn() {
		b.noteUnsaved()
	}
	a.heldAt = max(a.heldAt, at, a.clearedAt.Add(time.Millisecond))
}

func (b *Scheduler) clear(a *alarm, at clock.Time, inferred bool) {
	if a.isOn() {
		b.noteUnsaved()
	}
	a.clearedAt, a.inferred, a.replaced = max(a.clearedAt, at, a.heldAt.Add(time.Millisecond)), inferred, false
}

// mark takes a result that is being shown.
func (b *Scheduler) mark(e *entry, r *result) {
	has := func(group string) *alarm {
		a := e.alarms[group]
		if a == nil {
			a = &alarm{heldAt: unmarked, clearedAt: unmarked}
			e.alarms[group] = a
		}
		if a.isOn() && a.query != e.hash {
			b.noteUnsaved()
		}
		a.query, a.replaced = e.hash, a.replaced && a.query == e.hash
		return a
	}
	for _, group := range r.Uncleared {
		if a := has(group); a.inferred && !a.replaced {
			a.clearedAt, a.inferred = unmarked, false
		}
	}
	if e.isDecision() && (r.Reply == nil || r.Reply.Unbounded()) { // It does not say which groups there are.
		return
	}
	var groups []api.Group
	if e.isDecision() {
		groups = Groups(r.Reply)
	}
	for _, group := range groups {
		if a := has(group.Value); e.holds(r, group.Value) && !a.wasReplacedAfter(r) {
			b.raise(a, r.asked)
		} else if group.Verdict == api.No {
			b.clear(a, r.asked, false)
		}
	}
	if len(e.alarms) > len(groups) {
		absent := maps.Clone(e.alarms)
		for _, group := range groups {
			delete(absent, group.Value)
		}
		for group, a := range absent {
			if a.query != e.hash || !e.isDecision() {
				b.clearByEdit(a, r.asked, true)
			}
			if a.mayBeForgotten(r.asked, len(e.alarms) > len(groups)+MaxGroups) {
				delete(e.alarms, group)
			}
		}
	}
}

// clearByEdit is for a group whose question has been removed or replaced.
func (b *Scheduler) clearByEdit(a *alarm, at clock.Time, replaced bool) {
	if a.isOn() || !a.inferred {
		b.clear(a, at, true)
		a.replaced = replaced
	}
}

// mayBeForgotten is for a group that has lost its sensors or its question.
func (a *alarm) mayBeForgotten(now clock.Time, crowded bool) bool {
	return !a.isOn() && (!a.isClearingNews(now) || crowded && !isRecent(now, a.clearedAt))
}

// markRemoved needs the registry's latest list. The marks are kept, since the question may be back before a scrape.
func (b *Scheduler) markRemoved(now clock.Time) {
	if now < b.sweepAt {
		return
	}
	b.sweepAt = now.Add(time.Minute)
	all, kept := 0, 0
	for _, groups := range b.unlisted {
		all += len(groups)
	}
	for name, groups := range b.unlisted {
		maps.DeleteFunc(groups, func(_ string, a *alarm) bool {
			b.clearByEdit(a, now, false)
			return a.mayBeForgotten(now, all > maxKept)
		})
		if kept += len(groups); len(groups) == 0 || kept > maxKept {
			delete(b.unlisted, name)
		}
	}
}

// age allows for time that the clock may have lost. Mere doubt must not hide a hold that monitoring has yet to see.
func (all alarms) age(by time.Duration) {
	for _, a := range all {
		if by >= clock.AnyLoss {
			a.clearedAt, a.inferred = unmarked, false
		} else {
			a.heldAt, a.clearedAt = max(unmarked, a.heldAt.Add(-by)), max(unmarked, a.clearedAt.Add(-by))
		}
	}
}

// Marks gives the recent holds and clearings, and the last hold of each alarm that is still on.
// A server that is out of touch gives no clearings, since its clock may have stood still.
func (b *Scheduler) Marks(now clock.Time) (holds, clearings []Mark) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, e := range b.entries {
		var on []string
		current := b.current(now, e)
		if current {
			on = e.alarmsOn(e.shown)
		}
		for group, a := range e.alarms {
			if _, isOn := slices.BinarySearch(on, group); isOn && a.isOn() || isRecent(now, a.heldAt) {
				holds = append(holds, Mark{e.question.Name, group, now.Sub(a.heldAt)})
			}
			if current && a.isClearingNews(now) {
				clearings = append(clearings, Mark{e.question.Name, group, now.Sub(a.clearedAt)})
			}
		}
	}
	return holds, clearings
}
