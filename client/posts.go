package client

import (
	"context"
	"net/http"
	"time"

	"halden.example/bracket/api"
)

// posts carries each query as a request of its own.
type posts struct {
	ctx    context.Context
	caller caller
	server *server
}

func (p *posts) ask(request []byte, done func([]byte, error)) {
	go func() {
		ctx, cancel := context.WithTimeout(p.ctx, api.MaxDeadlineMs*time.Millisecond)
		defer cancel()
		reply, err := p.caller.call(ctx, p.server.url+"/v1/query", http.MethodPost, request)
		if err == nil {
			p.server.heard.Add(1)
		}
		done(reply, err)
	}()
}

func (p *posts) check(ctx context.Context) error {
	_, err := p.caller.call(ctx, p.server.url+"/readyz", http.MethodGet, nil)
	return err
}
