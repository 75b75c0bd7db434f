package httpapi

import (
	"context"
	"net/http"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/timetable"
)

func (h *Handler) query(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
	arrived := time.Now()
	body, err := readBody(w, r, maxBodyBytes)
	if err != nil {
		return err
	}
	var request api.Request
	if err := decodeJSON(body, &request); err != nil {
		return err
	}
	return h.ask(r.Context(), arrived, &request, who, func(reply []byte) {
		writeBody(w, http.StatusOK, append(reply, '\n'))
	})
}

func (h *Handler) check(request *api.Request) (*query.Question, error) {
	if h.Registry.State().InventoryVersion == 0 && h.unready() != nil {
		return nil, errNoInventory
	}
	return h.Engine.Catalog().Check(request)
}

// ask passes the reply's JSON to deliver before the deadline, whatever the engine does.
func (h *Handler) ask(ctx context.Context, arrived time.Time, request *api.Request, who *registry.Token, deliver func([]byte)) error {
	question, err := h.check(request)
	if err != nil {
		return err
	}
	times := timetable.For(request, question)
	weight := 1 + int64(times.Work/workPerWeight)
	var reply *api.Reply
	if h.admission.enter(weight, who.Priority) {
		defer h.admission.leave(weight)
		reply = h.await(ctx, arrived, times, request, who)
		if reply == nil && ctx.Err() != nil {
			// The client has gone, as the loser of a hedged pair does. That is not a refusal.
			return unavailable("the client closed the connection")
		}
	}
	// Encoding is about a third of a reply's work. For a long explanation that may no longer fit.
	if reply == nil || (len(reply.Explain) > 0 && times.Deadline-time.Since(arrived) < times.Work/3) {
		reply = question.AtLimits(h.whyNoReply())
	}
	body, err := reply.MarshalJSON()
	if err != nil {
		return err
	}
	deliver(body)
	done := time.Now()
	h.metrics.replied(reply, done.Sub(arrived), done.Sub(arrived) > times.Deadline)
	if reply.Status == api.Refusal {
		h.Refusals.Record(done, who.Name, reply)
	}
	return nil
}

// await returns nil if the engine gives no reply in time.
func (h *Handler) await(ctx context.Context, arrived time.Time, times timetable.Timetable, request *api.Request, who *registry.Token) *api.Reply {
	replies, forget, queued := h.Engine.Ask(request, times.Engine-time.Since(arrived), who)
	if !queued {
		return nil
	}
	defer forget()
	timer := time.NewTimer(times.GiveUp - time.Since(arrived))
	defer timer.Stop()
	select {
	case reply := <-replies:
		return reply
	case <-ctx.Done():
		return nil
	case <-timer.C:
	}
	// After a stall of the whole process both are ready, and the engine's reply is the better one.
	select {
	case reply := <-replies:
		return reply
	default:
		return nil
	}
}

func (h *Handler) whyNoReply() api.Reason {
	if h.Engine.Leader() == 0 {
		return api.NoQuorum
	}
	return api.Overloaded
}
