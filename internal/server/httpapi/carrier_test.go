package httpapi

import (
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
