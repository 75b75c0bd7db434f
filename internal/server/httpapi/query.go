package httpapi

import (
	"context"
	"net/http"
	"time"

	"halden.example/bracket/api"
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
	arrived = openingOf(r.Context()).backdate(arrived, request.DeadlineMs)
	return h.ask(r.Context(), arrived, &request, who, func(reply []byte) {
		writeReply(w, r, append(reply, '\n'))
	})
}

// ask waits, and passes the reply's JSON to deliver before the deadline.
func (h *Handler) ask(ctx context.Context, arrived time.Time, request *api.Request, who *registry.Token, deliver func([]byte)) error {
	settled := make(chan struct{})
	q := &inquiry{who: who, arrived: arrived, settled: func() { close(settled) }}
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
	if err == nil {
		deliver(body)
	}
	h.finish(q)
	return err
}
