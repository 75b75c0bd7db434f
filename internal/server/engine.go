package server

import (
	"context"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/mailbox"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/resolver"
)

const (
	// A leader takes its inputs once a tick, which costs far less than being woken for each. So does a follower that had
	// busyInputs in the last rateWindow. Any other is woken, and ticks only to look after its timeouts.
	tickEvery, idleTickEvery = 2 * time.Millisecond, 10 * time.Millisecond
	busyInputs, rateWindow   = 60, 20 * time.Millisecond
	// askQueue is full only if the engine is more than 100 ms behind at 30,000 queries a second.
	askQueue = 4096
	// A full inputQueue only stops reading from a socket.
	inputQueue = 4096
	// takeFor is the longest that inputs keep a tick waiting. They come first, since rounds can only wait for them.
	takeFor = 20 * time.Millisecond
)

// input is one call of the node, to be made on the engine's goroutine.
type input func(now clock.Time)

// engine is the one goroutine that runs the Node. Whatever can be done elsewhere is: decoding, encoding,
// TLS, resolving query text and preparing an inventory.
type engine struct {
	node *node.Node
	ctx  context.Context
	self int

	asks, inputs chan input
	// events come from the cluster, which must never wait. They stay few, as each answers an election or a Confirm.
	events *mailbox.Box[input]

	catalog  atomic.Pointer[query.Catalog]
	resolver *resolver.Resolver
	grid     atomic.Pointer[node.Grid]
	leader   atomic.Int64
	// askWait is how long the latest query stood in the queue, and beat when the loop last came round.
	askWait, beat atomic.Int64
	// caughtUp is when the queries that came during the loop's last stall will have been read.
	caughtUp atomic.Int64
}

func newEngine(ctx context.Context, self int) *engine {
	return &engine{ctx: ctx, self: self, asks: make(chan input, askQueue), inputs: make(chan input, inputQueue), events: mailbox.New[input](), resolver: resolver.New()}
}

func (e *engine) run() {
	every := tickEvery
	ticks := time.NewTicker(every)
	defer ticks.Stop()
	var nextWallClock, windowEnd clock.Time
	ticked := clock.Now()
	recent, busy := 0, false
	for {
		events, inputs, asks := e.events.Ready(), e.inputs, e.asks
		rested := clock.Now()
		if every == tickEvery {
			events, inputs, asks = nil, nil, nil
		}
		var first input
		select {
		case <-e.ctx.Done():
			return
		case <-ticks.C:
		case <-events:
		case first = <-inputs:
		case first = <-asks:
		}
		idle := clock.Now().Sub(rested)
		for _, event := range e.events.Take() {
			event(clock.Now())
		}
		took := e.take(first)
		if len(e.inputs)+len(e.asks) == 0 {
			e.askWait.Store(0) // or it would stay high for as long as it kept queries out
		}
		now := clock.Now()
		if now >= nextWallClock {
			e.node.SetWallClock(now, time.Now().UnixMilli())
			nextWallClock = now.Add(time.Second)
		}
		e.node.Worked(idle, now.Sub(ticked)-idle, now.Sub(rested)-idle >= takeFor)
		e.node.Tick(now)
		ticked = now
		e.cameRound(now)

		recent += took
		if now >= windowEnd {
			busy, recent, windowEnd = recent >= busyInputs, 0, now.Add(rateWindow)
		}
		wanted := idleTickEvery
		if busy || e.Leader() == e.self {
			wanted = tickEvery
		}
		if wanted != every {
			every = wanted
			ticks.Reset(every)
		}
	}
}

// take empties both queues, in turns. It reads the clock for each input, because the node relies on
// now being no earlier than the input's arrival.
func (e *engine) take(first input) (took int) {
	now := clock.Now()
	if first != nil {
		first(now)
		took++
	}
	for until := now.Add(takeFor); now < until && len(e.inputs)+len(e.asks) > 0; {
		for _, queue := range [...]chan input{e.inputs, e.asks} {
			if len(queue) > 0 {
				next := <-queue
				now = clock.Now()
				next(now)
				took++
			}
		}
	}
	return took
}

// feed queues an input, and waits if there is no room.
func (e *engine) feed(next input) {
	select {
	case e.inputs <- next:
	case <-e.ctx.Done():
	}
}

// inspect runs read on the engine's goroutine and returns its result.
func inspect[T any](ctx context.Context, e *engine, read func(now clock.Time) T) (result T, err error) {
	done := make(chan T, 1)
	queue := e.inputs
	for {
		select {
		case queue <- func(now clock.Time) { done <- read(now) }:
			queue = nil
		case result = <-done:
			return result, nil
		case <-ctx.Done():
			return result, ctx.Err()
		}
	}
}
