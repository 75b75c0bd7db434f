package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptrace"
	"time"

	"halden.example/bracket/internal/model/clock"
)

var errForgotten = fmt.Errorf("%w on an open connection, although a new one passes", errSilent)

// doubting returns the context for a health check. If that goes on an open connection which stays silent, a new one is tried beside it.
// A firewall may have forgotten the old one, or a balancer may have led it to a server that is paused.
func (p *posts) doubting(ctx context.Context) (_ context.Context, checked func()) {
	ctx, end := context.WithCancelCause(ctx)
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(conn httptrace.GotConnInfo) {
		if conn.Reused {
			heard := p.server.heard.Load()
			time.AfterFunc(checkGrace+3*p.server.trips.roundTrip(), func() {
				if p.movesOn(ctx, heard) {
					end(errForgotten)
				}
			})
		}
	}}), func() { end(nil) }
}

// movesOn takes new connections if one passes while nothing comes on the old. A server that was only paused or busy answers on both.
func (p *posts) movesOn(checking context.Context, heard uint64) bool {
	silent := func() bool { return checking.Err() == nil && p.server.heard.Load() == heard }
	if !silent() {
		return false
	}
	ctx, cancel := context.WithCancel(p.ctx) // It must not carry the first check's trace.
	defer cancel()
	defer context.AfterFunc(checking, cancel)()
	fresh := caller{p.route.another(), p.route.shared.header}
	if _, err := fresh.call(ctx, p.server.url+"/readyz", http.MethodGet, nil); err != nil || !clock.Sleep(ctx, checkGrace) || !silent() {
		fresh.transport.CloseIdleConnections()
		return false
	}
	p.route.use(fresh.transport)
	p.unanswered.Range(func(cancel, _ any) bool {
		(*cancel.(*context.CancelCauseFunc))(errForgotten)
		return true
	})
	return true
}

// untilAnswered returns the context for a query, which movesOn may cancel until its response begins. A long one may be what holds the others up.
func (p *posts) untilAnswered(ctx context.Context, cancel context.CancelCauseFunc) (_ context.Context, answered func()) {
	p.unanswered.Store(&cancel, nil)
	answered = func() { p.unanswered.Delete(&cancel) }
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotFirstResponseByte: answered}), answered
}
