package httpapi

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

const (
	heartbeatEvery = 250 * time.Millisecond
	// watchMemory is what an open watch holds of the limiter's, which bounds their number.
	watchMemory = 8
)

// watch asks one question over and over. Each round is an ordinary query, with all its promises.
func (h *Handler) watch(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
	request, everyMs := api.Request{DeadlineMs: 1000}, 1000
	var changesOnly bool
	err := rpc.Parameters{
		"query": &request.Query, "accuracy": &request.Accuracy, "deadline_ms": &request.DeadlineMs, "every_ms": &everyMs,
		"explain": &request.Explain, "list": &request.List, "skip_out_of_service": &request.SkipOutOfService,
		"client": &request.Client, "hurry": &request.Hurry, "changes_only": &changesOnly, "show": &request.Show, "max_age_ms": &request.MaxAgeMs,
	}.Read(r.URL.RawQuery)
	if err != nil {
		return err
	}
	if everyMs < api.MinEveryMs || everyMs > api.MaxEveryMs {
		return rpc.Mistake("bad_parameter", "every_ms must be from %d to %d, not %d", api.MinEveryMs, api.MaxEveryMs, everyMs)
	}
	now := clock.Now()
	each := newQuery(who, connectionOf(r), request, now, now)
	each.Gone, each.watched, each.letOut = r.Context().Done(), true, h.exitOf(r)
	if _, err := h.Queries.check(&each, each.ResolveBy(), each.ResolveBy()); err != nil {
		return err
	}
	if h.draining.Load() {
		return errDraining
	}
	open := each.Query
	if !h.Queries.desk.Admit(clock.Now(), &open, watchMemory) {
		return rpc.Unavailable("this server has no room for another watcher")
	}
	defer func() { h.Queries.desk.Finish(clock.Now(), &open) }()

	forbidBuffering(w)
	writeHeader(w, http.StatusOK, "text/event-stream")
	if r.Method == http.MethodHead {
		return nil
	}
	ctx, end := context.WithCancelCause(r.Context())
	stream := &eventStream{w: w, end: end}
	var beating sync.WaitGroup
	beating.Go(func() { end(h.beat(ctx, r, stream)) })
	end(h.Queries.repeat(ctx, each, time.Duration(everyMs)*time.Millisecond, changesOnly, stream))
	beating.Wait()
	stream.send("error", bytes.TrimSpace(rpc.OutcomeOf(nil, context.Cause(ctx)).Body), clock.Never)
	return nil
}

func (qs *Queries) repeat(ctx context.Context, each activeQuery, every time.Duration, changesOnly bool, stream *eventStream) error {
	rounds := time.NewTicker(every)
	defer rounds.Stop()
	var sent *api.Reply
	for {
		q := each
		q.Sent, q.Received = clock.Now(), clock.Now()
		q.conn.needed(clock.Now().Add(every))
		err := qs.ask(ctx, &q, func(reply []byte) {
			if !changesOnly || !sent.Covers(q.reply) {
				sent = q.reply
				stream.send("reply", reply, q.Due())
			}
		})
		if err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-rounds.C:
		}
	}
}

// beat sends heartbeats for as long as the server means to stay and the token is good.
func (h *Handler) beat(ctx context.Context, r *http.Request, stream *eventStream) error {
	for {
		if h.draining.Load() {
			return errDraining
		}
		if _, err := h.authorize(r, registry.Reader); err != nil {
			return err
		}
		stream.send("heartbeat", []byte("{}"), clock.Never)
		if !clock.Sleep(ctx, heartbeatEvery) {
			return nil
		}
	}
}

type eventStream struct {
	mutex sync.Mutex
	w     http.ResponseWriter
	end   context.CancelCauseFunc
}

// send dates an event no later than it was due, since this server may have been paused with it in hand.
func (s *eventStream) send(event string, data []byte, due clock.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	control := http.NewResponseController(s.w)
	_ = control.SetWriteDeadline(time.Now().Add(stuckReaderTimeout)) // Flush reports a closed connection.
	// Events wait in a paused reader's own socket, and only their time can show that.
	at, now := time.Now(), clock.Now()
	fmt.Fprintf(s.w, "event: %s\ndata: %s\nid: %d\n\n", event, data, at.Add(min(due, now).Sub(now)).UnixMilli())
	if err := control.Flush(); err != nil {
		s.end(err)
	}
}
