package standing

import (
	"slices"
	"time"

	"halden.example/bracket/api"
)

// With an age, a later round can speak of an earlier instant. Its no must not end a hold that began since,
// so such a round counts for nothing, and the question is asked again with no age.

// asked is the question for the next round.
func (e *entry) asked() api.Standing {
	q := e.question
	if e.wantsFresh {
		q.MaxAgeMs = 0
	}
	return q
}

// noteRaising takes the result that is to follow the latest. Any alarm may have been raised just before an entry's first.
func (e *entry) noteRaising(r *result) {
	if e.question.MaxAgeMs == 0 {
		return
	}
	if before := e.alarmsOn(e.latest); e.latest == nil || slices.ContainsFunc(e.alarmsOn(r), func(name string) bool { return !has(before, name) }) {
		e.raisedBy = r.askedBy.Add(r.Window)
	}
}

// goesBack reports whether a round would end an alarm by an instant that may be from before it was raised.
func (b *Scheduler) goesBack(r Round, made *result) bool {
	if r.Question.MaxAgeMs == 0 || made.Reply == nil {
		return false
	}
	e, ageMs := r.entry, made.Reply.InstantAgeMs
	if r.weighing != nil {
		ageMs = max(ageMs, r.sideAgeMs)
	}
	if ageMs == 0 || made.asked.Add(-time.Duration(ageMs)*time.Millisecond) > e.raisedBy {
		return false
	}
	on := union(e.alarmsOn(e.latest), b.book.On(e.question.Name))
	return slices.ContainsFunc(e.parts(made), func(part api.Group) bool { return e.ends(made, part) && has(on, part.Value) })
}
