package server

import (
	"context"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/host"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/replica"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/resolver"
)

const (
	// Inputs are gathered for tickEvery, which costs far less than a tick and a beat for each.
	tickEvery = 2 * time.Millisecond
	// askQueue is full only if the engine is more than 100 ms behind at 30,000 queries a second.
	askQueue = 4096
	// A full inputQueue only stops reading from a socket.
	inputQueue = 4096
	// takeFor is the longest that inputs keep a tick waiting. The other servers must not find this one silent.
	takeFor = replica.BeatEvery
)

// engine is the host.Loop of one node: the one goroutine that runs it. Whatever can be done elsewhere is: decoding, encoding,
// TLS, resolving query text and preparing an inventory.
type engine struct {
	*host.Runner
	host *host.Host
	ctx  context.Context
	self int

	asks, inputs chan host.Input
	// first is the input that woke the goroutine, until it is taken.
	first    host.Input
	wanted   chan wantedQuestion
	resolver *resolver.Resolver
	queries  *httpapi.Queries

	// askWait is how long the latest query stood in the queue.
	askWait atomic.Int64
	// wantsBarrier says that a request for one is in the queue.
	wantsBarrier atomic.Bool
}

func newEngine(ctx context.Context, self int, h *host.Host) *engine {
	return &engine{
		ctx: ctx, self: self, host: h, resolver: resolver.New(),
		asks: make(chan host.Input, askQueue), inputs: make(chan host.Input, inputQueue), wanted: make(chan wantedQuestion, inputQueue),
	}
}

func (e *engine) run() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for !e.Dropped() {
		select {
		case <-e.ctx.Done():
			return
		case <-timer.C:
		case e.first = <-e.inputs:
		case e.first = <-e.asks:
		}
		began := clock.Now()
		behind := e.Turn()
		if !behind {
			time.Sleep(began.Add(tickEvery).Sub(clock.Now()))
		}
		if behind || e.Node.Pending() > 0 {
			timer.Reset(0)
		} else {
			timer.Reset(replica.BeatEvery / 2)
		}
	}
}

// Take empties both queues, frames first. It reads the clock for each input, because the node relies on
// now being no earlier than the input's arrival.
func (e *engine) Take(n *node.Node) {
	now := clock.Now()
	if e.first != nil {
		e.first(n, now)
		e.first = nil
	}
	for until := now.Add(takeFor); now < until && len(e.inputs)+len(e.asks) > 0; {
		queue := e.inputs
		if len(queue) == 0 {
			queue = e.asks
		}
		next := <-queue
		now = clock.Now()
		next(n, now)
	}
	if len(e.asks) == 0 {
		e.askWait.Store(0)
	}
}

// Feed queues an input, and waits if there is no room.
func (e *engine) Feed(next host.Input) {
	select {
	case e.inputs <- next:
	case <-e.ctx.Done():
	}
}

// Offer reports false if there is no room.
func (e *engine) Offer(next host.Input) bool {
	select {
	case e.inputs <- next:
		return true
	default:
		return false
	}
}

func (e *engine) Start(r *host.Runner) {
	e.Runner = r
	go e.run()
}

func (e *engine) StatusChanged(now clock.Time) { e.queries.StatusChanged(now) }

// inspect runs read on the engine's goroutine and returns its result.
func inspect[T any](ctx context.Context, e *engine, read func(*node.Node, clock.Time) T) (result T, err error) {
	done := make(chan T, 1)
	queue := e.inputs
	for {
		select {
		case queue <- func(n *node.Node, now clock.Time) { done <- read(n, now) }:
			queue = nil
		case result = <-done:
			return result, nil
		case <-ctx.Done():
			return result, ctx.Err()
		}
	}
}
