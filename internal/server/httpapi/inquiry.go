package httpapi

import (
	"runtime"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/resolver"
	"halden.example/bracket/internal/server/timetable"
)

// inquiry is one query's life in this server, however it came: begin, then Settle, then encode and finish.
type inquiry struct {
	who  *registry.Token
	conn *connection
	// gone is closed when the client no longer waits.
	gone <-chan struct{}
	// The deadline counts from arrived. The server had all of the request at received.
	arrived  time.Time
	received clock.Time
	// settled is called once, in time for the deadline, whatever the engine does. It must not wait.
	settled func()
	// watched is the question's text, if the reply is to name it.
	watched string

	question *query.Question
	times    timetable.Timetable
	weight   int64 // zero unless admitted
	ticket   uint64
	giveUp   *time.Timer
	lookAt   clock.Time
	due      clock.Time
	reply    *api.Reply
}

// unsettled holds the inquiries that wait for the engine.
type unsettled struct {
	sync.Mutex
	byTicket   map[uint64]*inquiry
	lastTicket uint64
	lag        lag
}

// crowded reports whether there are more than the cores could refuse in time, if all were given up at once.
func (u *unsettled) crowded() bool {
	const perCore = 4096
	u.Lock()
	defer u.Unlock()
	return len(u.byTicket) > perCore*runtime.GOMAXPROCS(0)
}

func (h *Handler) check(q *inquiry, request *api.Request) (*query.Question, error) {
	if h.Registry.State().InventoryVersion == 0 && h.unready() != nil {
		return nil, errNoInventory
	}
	caller := resolver.Caller{Token: q.who.Name, Client: q.conn, Gone: q.gone}
	if request.Client != "" {
		caller.Client = request.Client
	}
	return h.Resolver.Check(h.Engine.Catalog(), request, caller, q.arrived.Add(timetable.ToResolve(request)))
}

// begin either returns an error or sees to it that q is settled.
func (h *Handler) begin(q *inquiry, request *api.Request) (err error) {
	if q.question, err = h.check(q, request); err != nil {
		return err
	}
	q.arrived = q.arrived.Add(-time.Duration(request.SpentMs) * time.Millisecond)
	q.times = timetable.For(request, q.question)
	if h.Engine.Leader() == h.Self && h.Cluster.Status().Settling {
		q.times = q.times.BehindSnapshots()
	}
	weight, spent := 1+int64(q.times.Work/workPerWeight), time.Since(q.arrived)
	q.due = clock.Now().Add(q.times.Deadline - spent)
	q.conn.needed(q.due)
	if spent >= q.times.Engine || !h.admission.enter(weight, q.who.Priority) {
		q.settled()
		return nil
	}
	h.unsettled.Lock()
	h.unsettled.lastTicket++
	q.weight, q.ticket = weight, h.unsettled.lastTicket
	h.lookIn(q, max(0, q.times.GiveUpStarved-spent))
	h.unsettled.byTicket[q.ticket] = q
	h.unsettled.Unlock()
	if !h.Engine.Ask(q.ticket, request, q.times.Engine-spent, q.who) {
		h.Settle(q.ticket, nil)
	}
	return nil
}

// Settle takes the engine's reply, or nil if none is to be waited for. Only the first call for a ticket counts. It never waits.
func (h *Handler) Settle(ticket uint64, reply *api.Reply) {
	h.unsettled.Lock()
	q := h.unsettled.byTicket[ticket]
	delete(h.unsettled.byTicket, ticket)
	h.unsettled.Unlock()
	if q != nil {
		q.reply = reply
		q.settled()
	}
}

// encode falls back on the physical limits, which are true without the engine.
func (h *Handler) encode(q *inquiry) ([]byte, error) {
	// Encoding is about a third of a reply's work. For a long explanation that may no longer fit.
	if q.reply == nil || (len(q.reply.Explain) > 0 && q.times.Deadline-time.Since(q.arrived) < q.times.Work/3) {
		reason := api.Overloaded
		if h.Engine.Leader() == 0 {
			reason = api.NoQuorum
		}
		q.reply = q.question.AtLimits(reason)
	}
	reply := *q.reply
	reply.Query = q.watched
	return reply.MarshalJSON()
}

// lateAt reports whether a reply that is ready only then is late through the server's fault, which raises an alert.
// It is not if the caller left less than the shortest deadline, whether by spent_ms or by sending slowly.
func (q *inquiry) lateAt(ready clock.Time) bool {
	return ready > max(q.due, q.received.Add(api.MinDeadlineMs*time.Millisecond))
}

// finish counts a reply that has been written.
func (h *Handler) finish(q *inquiry, late bool) {
	h.release(q)
	now := time.Now()
	took := now.Sub(q.arrived)
	h.metrics.replied(q.reply, took, late)
	if q.reply.Status == api.Refusal {
		h.Refusals.Record(now, q.who.Name, q.reply, 1)
	}
}

func (h *Handler) release(q *inquiry) {
	if q.weight > 0 {
		q.giveUp.Stop()
		h.admission.leave(q.weight)
	}
}
