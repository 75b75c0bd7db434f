package httpapi

import (
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestEngineDoesNotWaitForADeskThatIsInUse(t *testing.T) {
	h, engine := newHandler(t, nil)
	qs, question := h.Queries, testtool.MustGet(engine.Status().Catalog.Resolve("sum(load)", false))
	begin := func(q *desk.Query, age time.Duration) {
		now := clock.Now()
		q.Request, q.Sent, q.Received = api.Request{DeadlineMs: api.MaxDeadlineMs}, now.Add(-age), now
		qs.desk.Admit(now, q, 1)
		qs.desk.Begin(now, q, question)
	}
	settled, inUse, free := make(chan struct{}), make(chan struct{}), make(chan struct{})
	asked := &desk.Query{Settled: func() { close(settled) }}
	begin(asked, 0)
	// An interim refusal is made with the desk locked.
	go begin(&desk.Query{Settled: func() {}, Interim: func(*api.Reply) { close(inUse); <-free }}, time.Minute-100*time.Millisecond)
	<-inUse
	returned := make(chan struct{})
	go func() {
		qs.Fallback(asked.Ticket(), &api.Reply{Status: api.Refusal})
		qs.Reply(asked.Ticket(), &api.Reply{Status: api.Answer})
		close(returned)
	}()
	select {
	case <-returned:
	case <-time.After(10 * time.Second):
		t.Error("the engine waited")
	}
	close(free)
	if <-settled; qs.desk.Outcome(clock.Now(), asked).Status != api.Answer {
		t.Error("the reply was lost")
	}
}

func TestOutcomesThatKeepComingDoNotStarveTheTimer(t *testing.T) {
	const queries = 100
	h, engine := newHandler(t, nil)
	qs, question := h.Queries, testtool.MustGet(engine.Status().Catalog.Resolve("sum(load)", false))
	inVirtualTime(t, func(t *testing.T) {
		var settled, taken atomic.Int32
		for range queries {
			now := clock.Now()
			q := &desk.Query{Request: api.Request{DeadlineMs: 200}, Sent: now, Received: now, Settled: func() { settled.Add(1) }}
			qs.desk.Admit(now, q, 1)
			qs.desk.Begin(now, q, question)
		}
		var another outcome
		another.call = func() { taken.Add(1); qs.outcomes.add(another) }
		qs.outcomes.carried = true // Only the timer takes them.
		qs.outcomes.add(another)
		if time.Sleep(200 * ms); settled.Load() != queries || taken.Load() > 2*queries { // Each is given up on at its own time.
			t.Errorf("it settled %d, and went back for outcomes %d times", settled.Load(), taken.Load())
		}
	})
}
