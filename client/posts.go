package client

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/stutter"
)

const (
	// A server's own margin covers a round trip of nearTrip that it is not told of.
	nearTrip = 2 * time.Millisecond
	// A spare request leaves its server about spareTime, which is enough to refuse from the evidence.
	spareTime = 150 * time.Millisecond
)

// posts carries each query as a request of its own.
type posts struct {
	ctx    context.Context
	route  *route
	server *server
	// doubtedSince is when one of its connections first failed a query. A success on another says nothing about that one.
	doubtedSince atomic.Pointer[clock.Time]
	// unanswered has the means to cancel each query that has had no response yet.
	unanswered sync.Map
}

// errOverdue ends a request whose query has returned. It says nothing about the server.
var errOverdue = errors.New("the deadline has passed")

func (p *posts) ask(caller context.Context, request []byte, deadline time.Time, done func([]byte, error)) {
	if since := p.doubtedSince.Load(); since != nil && clock.Now().Sub(*since) >= reconnectEvery && p.doubtedSince.CompareAndSwap(since, nil) {
		p.route.replace()
	}
	go func() {
		ctx, cancel := context.WithCancelCause(p.ctx)
		defer cancel(nil)
		defer context.AfterFunc(caller, func() { cancel(errOverdue) })()
		// The second wait begins only once this process runs, so a query that was frozen past its deadline can still read the reply.
		defer time.AfterFunc(time.Until(deadline), func() {
			clock.Sleep(ctx, stutter.LongestCatchUp)
			cancel(errOverdue)
		}).Stop()
		// A tunnel takes a connection at once, so only TLS or a health check shows what lies beyond it.
		if p.server.handshakes() == 1 && p.server.trips.roundTrip() == 0 {
			go p.cover(ctx, request, deadline, done)
		}
		posting, answered := p.untilAnswered(ctx, cancel)
		reply, err := p.post(posting, request, 0)
		answered()
		if err != nil {
			done(nil, cmp.Or(context.Cause(ctx), err))
			return
		}
		p.server.heard.Add(1)
		done(reply, nil)
	}()
}

func (p *posts) post(ctx context.Context, request []byte, spent time.Duration) ([]byte, error) {
	ctx, caller := p.route.caller().telling(ctx, spent, p.server.trips.roundTrip(), p.server.handshakes())
	return caller.call(ctx, p.server.url+"/v1/query", http.MethodPost, request)
}

// cover asks again near the deadline, if the server has proved so far away that its last refusal would be late.
func (p *posts) cover(ctx context.Context, request []byte, deadline time.Time, done func([]byte, error)) {
	began := time.Now()
	for p.server.trips.roundTrip() == 0 {
		if !clock.Sleep(ctx, quietSpell) {
			return
		}
	}
	if trip := p.server.trips.roundTrip(); trip > nearTrip && clock.Sleep(ctx, time.Until(deadline)-2*trip-spareTime) {
		if reply, err := p.post(ctx, request, time.Since(began)); err == nil {
			done(reply, errInterim)
		}
	}
}

func (p *posts) doubt() { p.doubtedSince.CompareAndSwap(nil, new(clock.Now())) }

func (p *posts) reconnect() {
	p.doubtedSince.Store(nil)
	p.route.replace()
}

func (p *posts) check(ctx context.Context) error {
	ctx, checked := p.doubting(ctx)
	defer checked()
	_, err := p.route.caller().call(ctx, p.server.url+"/readyz", http.MethodGet, nil)
	if err != nil && !errors.Is(context.Cause(ctx), errForgotten) { // Otherwise a new connection has just passed.
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}
