// Package stills has the recurring questions with an age gather their evidence together, once in each age.
//
// A still is an instant that the whole site shares. At each, a server asks such questions of itself, as queries that nobody
// awaits. Their callers are then answered from that instant until the next. So the field is asked once for all of them, and no
// question's probes widen the others' evidence in between.
//
// The invariant: nothing here decides what a reply rests on. A still that is missed, or that servers time differently, costs
// contacts and time, and never the truth. The package does no I/O, and is told the time.
package stills

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/model/clock"
)

// Age is how long a still lasts. A sensor that has not been heard for longer may be unreachable, so no age could use an older one.
const Age = 5 * time.Second

// Lead is the time for gathering a still, while callers are answered from the last.
const Lead = 500 * time.Millisecond

// Every is the time between stills.
const Every = Age - Lead

// Deadline is the least that a gathering has. Its callers' own would buy haste that none of them waits for.
const Deadline = time.Second

const (
	// mostHabits bounds the memory, and the work of one still.
	mostHabits = 4096
	// A question recurs if it was asked in leastAsked of the last remembered times between stills.
	leastAsked, remembered = 2, 4
	// A still is gathered to this share of each accuracy, which leaves room for what is heard later.
	accuracyShare = 0.99
)

// Gathering is a query to ask at a still.
type Gathering struct {
	Request api.Request
	Caller  deal.Caller
}

// Left is the time that it may take.
func (g *Gathering) Left() time.Duration {
	return min(time.Duration(g.Request.DeadlineMs)*time.Millisecond, Every/2)
}

type question struct {
	query            string
	skipOutOfService bool
	// payer is empty unless the caller has a budget.
	payer string
}

func questionOf(request *api.Request, caller deal.Caller) question {
	q := question{query: request.Query, skipOutOfService: request.SkipOutOfService}
	if caller.Budget > 0 {
		q.payer = caller.Client
	}
	return q
}

type key struct {
	question
	accuracy api.Accuracy
}

// habit is one question at one accuracy.
type habit struct {
	key
	caller deal.Caller
	// deadlinesMs has the shortest since each of the last stills, latest first, or zero if it was not asked.
	deadlinesMs [remembered]int
	gathered    bool
}

// Habits is the aged questions that one server has lately been asked. The zero value is ready. It is not safe for concurrent use.
type Habits struct {
	byKey map[key]*habit
	// all is in the order in which they were first asked. The stills are those on either side of the present, unless all is empty.
	all          []*habit
	latest, next clock.Time
}

// Serve reports whether a query's age is as long as a still lasts.
func Serve(request *api.Request) bool { return int64(request.MaxAgeMs) >= Age.Milliseconds() }

// Note takes a query that stills Serve, and reports whether it was gathered at the latest.
func (h *Habits) Note(now clock.Time, site func(clock.Time) *deal.Vantage, request *api.Request, caller deal.Caller) (gathered bool) {
	k := key{questionOf(request, caller), request.Accuracy}
	one := h.byKey[k]
	if one == nil {
		if len(h.all) == 0 {
			h.byKey, h.latest = map[key]*habit{}, now.Add(-sinceStill(now, site(now)))
			h.next = h.latest.Add(Every)
		} else if len(h.all) == mostHabits {
			return false
		}
		one = &habit{key: k}
		h.byKey[k], h.all = one, append(h.all, one)
	}
	one.caller, one.deadlinesMs[0] = caller, min(request.DeadlineMs, cmp.Or(one.deadlinesMs[0], math.MaxInt))
	return one.gathered
}

// Latest is the latest still. It follows Note or Take.
func (h *Habits) Latest() clock.Time { return h.latest }

// Due reports whether Take should be called.
func (h *Habits) Due(now clock.Time) bool { return len(h.all) > 0 && now >= h.next }

// Take returns what to ask now, and waits for the next still.
func (h *Habits) Take(now clock.Time, site *deal.Vantage) (due []Gathering) {
	// The clock that it goes by may have changed, or be a little behind.
	since := sinceStill(now, site)
	if h.latest = now.Add(-since); since > Every-Lead {
		h.latest = h.latest.Add(Every)
	}
	h.latest, h.next = min(now, h.latest), h.latest.Add(Every)
	shortest := map[question]int{}
	for _, one := range h.all {
		var deadlineMs int
		if deadlineMs, one.gathered = one.recurs(); one.gathered {
			shortest[one.question] = min(deadlineMs, cmp.Or(shortest[one.question], math.MaxInt))
			request := api.Request{Query: one.query, SkipOutOfService: one.skipOutOfService, Accuracy: tightened(one.accuracy), Client: one.caller.Name, MaxAgeMs: int(Age.Milliseconds())}
			due = append(due, Gathering{request, one.caller})
		}
	}
	// With one deadline, a question's accuracies share a round.
	for i := range due {
		due[i].Request.DeadlineMs = max(int(Deadline.Milliseconds()), shortest[questionOf(&due[i].Request, due[i].Caller)])
	}
	h.all = slices.DeleteFunc(h.all, func(one *habit) bool {
		copy(one.deadlinesMs[1:], one.deadlinesMs[:])
		if one.deadlinesMs[0] = 0; one.deadlinesMs != [remembered]int{} {
			return false
		}
		delete(h.byKey, one.key)
		return true
	})
	return due
}

func (one *habit) recurs() (deadlineMs int, recurs bool) {
	asked := uint(0)
	for i, ms := range one.deadlinesMs {
		if ms > 0 {
			asked, deadlineMs = asked|1<<i, min(ms, cmp.Or(deadlineMs, math.MaxInt))
		}
	}
	return deadlineMs, bits.OnesCount(asked) >= leastAsked
}

// tightened leaves a small whole number alone, since a count would lose a whole sensor of it.
func tightened(a api.Accuracy) api.Accuracy {
	if a.Percent || a.Value != math.Floor(a.Value) || a.Value*(1-accuracyShare) >= 1 {
		a.Value *= accuracyShare
	}
	return a
}

// PhaseOf is how long after a multiple of Every a still is, on any clock. It is in whole milliseconds, and never zero.
func PhaseOf(still clock.Time) time.Duration {
	return still.Sub(clock.StartOf(still.Sample(Every), Every)).Truncate(time.Millisecond) + time.Millisecond
}

func sinceStill(now clock.Time, site *deal.Vantage) time.Duration {
	return max(0, now.Sub(site.SiteBegan)) % Every
}
