package httpapi

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/query"
)

// What it takes to encode, carry and decode one line of a reply.
const (
	perExplanation = 4 * time.Microsecond
	perGroup       = 2 * time.Microsecond
	perListed      = 300 * time.Nanosecond
	// workPerWeight turns that work into a query's weight for admission.
	workPerWeight = 64 * time.Microsecond
)

// timetable divides the time until a query's deadline.
type timetable struct {
	// The engine is asked to reply by engine. At giveUp the handler refuses from physical limits instead.
	// The time from there until deadline is for the way back to the client.
	engine, giveUp, deadline time.Time
	// weight is 1 for a small reply, and more for one that holds much memory.
	weight int64
}

func schedule(arrived time.Time, request *api.Request, question *query.Question) timetable {
	allowed := time.Duration(request.DeadlineMs) * time.Millisecond
	work := replyWork(request, question)
	// Timers on a busy machine fire tens of milliseconds late. The two margins together stay under 50 ms,
	// so that any sensor whose round trip fits the deadline with that much to spare can still be probed.
	wayBack := min(max(allowed/8, 5*time.Millisecond), 30*time.Millisecond) + min(allowed/2, work)
	slack := min(max(allowed/20, 2*time.Millisecond), 10*time.Millisecond) + min(allowed/10, work/4)
	deadline := arrived.Add(allowed)
	return timetable{
		engine:   deadline.Add(-wayBack - slack),
		giveUp:   deadline.Add(-wayBack),
		deadline: deadline,
		weight:   1 + int64(work/workPerWeight),
	}
}

func replyWork(request *api.Request, question *query.Question) time.Duration {
	var perSensor, work time.Duration
	if request.Explain {
		perSensor += perExplanation
	}
	if request.List {
		perSensor += perListed
	}
	for _, set := range question.Sets {
		work += perGroup + perSensor*time.Duration(len(set.Members))
	}
	return work
}
