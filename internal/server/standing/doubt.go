package standing

import (
	"maps"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// Inside a margin only memory keeps an alarm on, and a hold is shown even if no disk has it. So a book that lacks a hold proves nothing,
// and a no needs Outcome.Off, the alarms that are known to be off. A round claims all that do not hold in it. Each holder then
// takes away those that it does not know to be off, unless the round clears their margin. Any two majorities share a server,
// so an agreed result claims no alarm that has been shown and not cleared. A blank claims none, so lost memory leaves all in doubt.

// prior is the alarms that a server knew to be off when an entry began. It stands in for the results that the server held before.
type prior struct {
	off Names
	at  clock.Time
}

// noPrior is for a server that may have voted for holds which it has forgotten.
var noPrior = prior{at: -clock.Never}

// priorAfter takes a new entry, and the one that it replaces if there is one.
// A restored question is not new, and its backup does not say which of its alarms were on.
func (b *Scheduler) priorAfter(e, old *entry, restored bool) prior {
	switch {
	case !b.listWasSure || old != nil && !b.briefed || old == nil && restored:
		return noPrior
	case old == nil || !SharesAlarms(&old.question, &e.question):
		return prior{allBut(nil), -clock.Never}
	}
	off := allBut(nil)
	if old.needsPrior() {
		off = old.prior.off
	}
	for _, r := range []*result{old.shown, old.latest} {
		if r != nil {
			off = off.and(b.offIn(old, r))
		}
	}
	return prior{off, b.tickedAt}
}

// needsPrior reports whether this server has yet to see a result that a majority has cut with theirs.
func (e *entry) needsPrior() bool { return e.shown == nil || e.shown.askedBy < e.prior.at }

// offIn is also for a question with no margin, since an edit may give it one.
// Its alarms are off unless they are known to be on, or cannot be told and may have held before this server began to watch.
func (b *Scheduler) offIn(e *entry, r *result) Names {
	if e.question.ClearMargin > 0 {
		return r.Off
	}
	doubted := only(union(e.alarmsOn(r), b.book.On(e.question.Name)))
	if r.Reply == nil || r.Reply.Unbounded() {
		return e.prior.off.and(doubted.not())
	}
	var untold []string
	for _, part := range e.parts(r) {
		if part.Verdict != api.No && !e.prior.off.has(part.Value) {
			untold = append(untold, part.Value)
		}
	}
	return doubted.or(only(union(untold, nil))).not()
}

// claimOff comes once a new result has its runs.
func (r *result) claimOff(e *entry) {
	if e.question.ClearMargin > 0 {
		r.Off = allBut(slices.DeleteFunc(slices.Sorted(maps.Keys(r.Runs)), func(group string) bool { return !e.holds(r, group) }))
	}
}

// offAfter cuts r's claim to fit what was known before it. A majority has done that for an agreed result, so one server's doubt adds nothing.
func (r *result) offAfter(known Names) Names {
	if r.Agreed {
		return r.Off
	}
	return r.Off.and(known.or(only(r.Cleared)).or(r.Beyond))
}

// offWith merges the claims of two copies of one round.
func (r *result) offWith(same *result) Names {
	switch {
	case r.Agreed && same.Agreed:
		return r.Off.or(same.Off)
	case r.Agreed:
		return r.Off
	case same.Agreed:
		return same.Off
	}
	return r.Off.and(same.Off)
}

// mayBeOn reports whether a part that says no may lie inside the margin of an alarm that is on.
func (e *entry) mayBeOn(r *result, name string) bool {
	if e.question.ClearMargin == 0 {
		return false
	}
	if !e.question.Each || name != "" {
		return !r.Off.has(name)
	}
	// This part also speaks for the sensors that have none.
	rest := r.Off.or(only(r.placed()))
	return !rest.AllBut || len(rest.Listed) > 0
}

// placed gives the sensors that have a part of their own, sorted.
func (r *result) placed() (sensors []string) {
	for _, f := range r.Findings {
		if f.Sensor != "" {
			sensors = append(sensors, f.Sensor)
		}
	}
	return sensors
}
