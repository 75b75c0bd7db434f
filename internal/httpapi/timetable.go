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
	wayBack := min(allowed/4, 10*time.Millisecond+allowed/100) + min(allowed/2, work)
	slack := min(allowed/10, 4*time.Millisecond+allowed/200) + min(allowed/10, work/4)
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
