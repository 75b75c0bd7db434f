package httpapi

import (
	"context"
	"net/http"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/share"
)

// A request costs nearly as much to refuse as to answer, so enough of them make everyone late. So once requests wait
// in their sockets, a caller that is over its share pays for refusals too, and that connection is not read for floodPause.
const longWait, floodPause = 30 * time.Millisecond, time.Second

func (h *Handler) query(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
	began := clock.Now()
	body, err := readBody(w, r, maxBodyBytes)
	if err != nil {
		return err
	}
	q := &inquiry{who: who, conn: connectionOf(r), received: clock.Now()}
	waited, trips := q.conn.age(began)
	q.sent = began.Add(-waited - trips)
	if q.request, err = decodeRequest(body); err != nil {
		return err
	}
	err = h.ask(r.Context(), q, func(reply []byte) { writeReply(w, r, append(reply, '\n')) })
	if err == nil && !q.admitted() && waited > longWait && r.ProtoMajor == 1 {
		h.ledger.Admit(clock.Now(), &share.Work{Caller: q.caller(), Cost: requestCost}, floodPause)
		_ = http.NewResponseController(w).Flush() // A closed connection ends the wait.
		clock.Sleep(r.Context(), floodPause)
	}
	return err
}

// ask waits, and passes the reply's JSON to deliver before the deadline.
func (h *Handler) ask(ctx context.Context, q *inquiry, deliver func([]byte)) error {
	if err := h.await(ctx, q); err != nil {
		return err
	}
	body, err := h.encode(q)
	late := q.lateAt(clock.Now())
	if err == nil {
		deliver(body)
	}
	h.finish(q, late)
	return err
}

// await returns nil once q is settled.
func (h *Handler) await(ctx context.Context, q *inquiry) error {
	settled := make(chan struct{})
	q.gone, q.settled = ctx.Done(), func() { close(settled) }
	h.admit(q, requestCost, 1)
	if err := h.begin(q); err != nil {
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
	return nil
}

func decodeRequest(body []byte) (api.Request, error) {
	var request api.Request
	err := decodeJSON(body, &request)
	return request, err
}
