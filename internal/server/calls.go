package server

import (
	"context"
	"math/rand/v2"
	"sync"

	"halden.example/bracket/internal/peer"
	"halden.example/bracket/internal/server/httpapi"
)

// maxCalls bounds the calls from other servers that are being performed at once.
const maxCalls = 256

// envelope holds either a call or its outcome.
type envelope struct {
	ID      uint64
	Call    *httpapi.Call
	Outcome *httpapi.Outcome
}

// calls carries administration and status requests between servers, on a stream of their own so that
// an inventory on its way to the leader delays no query.
type calls struct {
	ctx     context.Context
	perform func(context.Context, *httpapi.Call) *httpapi.Outcome
	send    func(server int, e *envelope)
	slots   chan struct{}
	pending sync.Map // ID to chan *httpapi.Outcome
}

func (c *calls) open(mesh *peer.Mesh, perform func(context.Context, *httpapi.Call) *httpapi.Outcome) {
	c.perform = perform
	// A call can arrive before Stream has returned the means to answer it.
	opened := make(chan struct{})
	c.send = gobStream(mesh, "calls", func(from int, e *envelope) {
		<-opened
		c.receive(from, e)
	})
	close(opened)
}

// call returns an error only when ctx ends. The call may then still have been performed.
func (c *calls) call(ctx context.Context, server int, call *httpapi.Call) (*httpapi.Outcome, error) {
	id, done := rand.Uint64(), make(chan *httpapi.Outcome, 1)
	c.pending.Store(id, done)
	defer c.pending.Delete(id)
	c.send(server, &envelope{ID: id, Call: call})
	select {
	case outcome := <-done:
		return outcome, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

func (c *calls) receive(from int, e *envelope) {
	if e.Outcome != nil {
		if done, ok := c.pending.LoadAndDelete(e.ID); ok {
			done.(chan *httpapi.Outcome) <- e.Outcome
		}
	}
	if e.Call == nil {
		return
	}
	select {
	case c.slots <- struct{}{}:
		go func() {
			defer func() { <-c.slots }()
			c.send(from, &envelope{ID: e.ID, Outcome: c.perform(c.ctx, e.Call)})
		}()
	default:
		c.send(from, &envelope{ID: e.ID, Outcome: httpapi.TooBusy()})
	}
}
