package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"time"
)

// posts carries each query as a request of its own.
type posts struct {
	ctx    context.Context
	caller caller
	server *server
}

// errOverdue ends a request whose query has returned. It says nothing about the server.
var errOverdue = errors.New("the deadline has passed")

func (p *posts) ask(request []byte, deadline time.Time, done func([]byte, error)) {
	go func() {
		ctx, cancel := context.WithDeadlineCause(p.ctx, deadline, errOverdue)
		defer cancel()
		ctx, caller := p.caller.telling(ctx, p.server.trips.roundTrip(), p.server.handshakes())
		reply, err := caller.call(ctx, p.server.url+"/v1/query", http.MethodPost, request)
		if err != nil {
			done(nil, cmp.Or(context.Cause(ctx), err))
			return
		}
		p.server.heard.Add(1)
		done(reply, nil)
	}()
}

func (p *posts) check(ctx context.Context) error {
	_, err := p.caller.call(ctx, p.server.url+"/readyz", http.MethodGet, nil)
	if err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
