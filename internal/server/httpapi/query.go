package httpapi

import (
	"context"
	"net/http"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/server/registry"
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
	conn := connectionOf(r)
	q := &inquiry{who: who, conn: conn, arrived: conn.backdate(arrived, request.DeadlineMs)}
	return h.ask(r.Context(), q, &request, func(reply []byte) {
		writeReply(w, r, append(reply, '\n'))
	})
}

// ask waits, and passes the reply's JSON to deliver before the deadline.
func (h *Handler) ask(ctx context.Context, q *inquiry, request *api.Request, deliver func([]byte)) error {
	settled := make(chan struct{})
	q.received, q.gone, q.settled = clock.Now(), ctx.Done(), func() { close(settled) }
	if err := h.begin(q, request); err != nil {
		return err
	}
	select {
	case <-settled:
	case <-ctx.Done():
		h.Settle(q.ticket, nil)
		<-settled
		h.release(q)
		// The client has gone, as the loser of a hedged pair does. That is not a refusal.
		return unavailable("the client closed the connection")
	}
	body, err := h.encode(q)
	late := q.lateAt(clock.Now())
	if err == nil {
		deliver(body)
	}
	h.finish(q, late)
	return err
}
