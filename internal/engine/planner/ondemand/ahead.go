package ondemand

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

const (
	// A pass over the recurring questions begins once in passEvery. It stops for a while when its work has earned longestPause.
	passEvery, longestPause = 25 * time.Millisecond, 5 * time.Millisecond
	// A question's slow sensors are found again once in surveyEvery.
	surveyEvery = time.Second
)

// Tighten is a round with no query. It sends the reads that bring some sensors to a width at an instant, if they can be back within
// the given time. It returns the pause that would keep such work to its share of the time.
type Tighten func(now clock.Time, q *query.Question, instant clock.Time, within time.Duration, width float64) (pause time.Duration)

// Rounds is what Ahead needs of a planner.
type Rounds interface {
	// Over prepares for rounds over these sensors.
	Over(members []int32) Tighten
	// PauseAfter is the pause for one visit to each of so many sensors.
	PauseAfter(sensors int) time.Duration
}

// Ahead is for the sensors that cannot reply within a deadline, and so must have been read before the query comes. Every server hears
// when such questions are asked. One of them runs a round with no query, about the instant at which the next is expected.
type Ahead struct {
	rounds  Rounds
	catalog *query.Catalog
	store   *evidence.Store
	// recurring is in order of width.
	recurring   []*recurring
	recurringBy map[recurringKey]*recurring
	pass        pass
}

// pass is one visit to every recurring question. A long one is spread out, so that it holds up no query.
type pass struct {
	began, resumeAt clock.Time
	// next is an index in Ahead.recurring.
	next int
	// pause is what the present call's work has earned.
	pause time.Duration
	// The narrowest come first, and one that is due now makes wider ones of the same question needless.
	due map[recurringKey]bool
}

// NewAhead returns one that knows of no question.
func NewAhead(rounds Rounds) *Ahead {
	return &Ahead{rounds: rounds, recurringBy: map[recurringKey]*recurring{}, pass: pass{resumeAt: -clock.Never}}
}

// Use moves to another inventory or store, and must come before Read.
func (a *Ahead) Use(now clock.Time, catalog *query.Catalog, store *evidence.Store) {
	a.catalog, a.store = catalog, store
	for _, h := range a.recurring {
		h.question, h.surveyAt = nil, now
	}
}

// Due reports whether Read has anything to look at.
func (a *Ahead) Due(now clock.Time) bool {
	return len(a.recurring) > 0 && now >= a.pass.resumeAt
}

// Read sends the reads that recurring questions will need, and that could not wait for its next pass.
func (a *Ahead) Read(now clock.Time) {
	pass := &a.pass
	if pass.next == 0 {
		pass.began, pass.due = now, map[recurringKey]bool{}
	}
	for pass.pause = 0; pass.next < len(a.recurring) && pass.pause < longestPause; pass.next++ {
		h := a.recurring[pass.next]
		from, until := h.expected()
		anyWidth := h.recurringKey
		if anyWidth.widthClass = 0; from == clock.Never || now > until || pass.due[anyWidth] {
			continue
		}
		if h.question == nil {
			h.question = a.catalog.Quickly(h.query, h.skipOutOfService)
		}
		if h.question != nil && int(h.set) < len(h.question.Sets) {
			a.readFor(now, h, from, until)
			pass.due[anyWidth] = from <= now
		}
	}
	if pass.resumeAt = now.Add(pass.pause); pass.next >= len(a.recurring) {
		pass.next, pass.resumeAt = 0, max(pass.resumeAt, pass.began.Add(passEvery))
	}
}

func (a *Ahead) readFor(now clock.Time, h *recurring, from, until clock.Time) {
	set, slow := h.question.Sets[h.set], &h.slow
	if now >= h.surveyAt {
		h.slow, h.surveyAt = a.slowMembers(set, h.deadline), now.Add(surveyEvery)
		a.pass.pause += a.rounds.PauseAfter(len(set.Members))
	}
	if slow.barely != nil && from.Sub(now) <= h.deadline {
		// With all the width, the other sensors would have to be exact, and one late reply would refuse the query.
		a.pass.pause += slow.barely(now, h.question, now, h.deadline, h.width/2)
	}
	if slow.late == nil || from.Sub(now) > slow.line+passEvery {
		return
	}
	// Where a reply takes longer than the wait for the next query, the reads are for the queries after that.
	lead := slow.one + passEvery
	instant := max(from, now.Add(lead))
	if lead < from.Sub(h.last) {
		instant = max(min(instant, until), now+1)
	}
	width := h.width
	if !tally.ArithmeticOf(h.question).Extreme {
		width *= float64(slow.lateSensors) / float64(len(set.Members))
	}
	a.pass.pause += slow.late(now, h.question, instant, max(instant.Sub(now), slow.one), width)
}
