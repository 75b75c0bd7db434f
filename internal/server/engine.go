package server

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/wire"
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
	events struct {
		sync.Mutex
		list []input
		wake chan struct{}
	}
	waiting struct {
		sync.Mutex
		replies    map[uint64]chan *api.Reply
		lastTicket uint64
	}

	catalog atomic.Pointer[query.Catalog]
	grid    atomic.Pointer[node.Grid]
	leader  atomic.Int64
	// askWait is how long the latest query stood in the queue, and beat when the loop last came round.
	askWait, beat atomic.Int64
}

func newEngine(ctx context.Context, self int) *engine {
	e := &engine{ctx: ctx, self: self, asks: make(chan input, askQueue), inputs: make(chan input, inputQueue)}
	e.events.wake = make(chan struct{}, 1)
	e.waiting.replies = map[uint64]chan *api.Reply{}
	return e
}

func (e *engine) run() {
	every := tickEvery
	ticks := time.NewTicker(every)
	defer ticks.Stop()
	var nextWallClock, windowEnd clock.Time
	recent, busy := 0, false
	for {
		events, inputs, asks := e.events.wake, e.inputs, e.asks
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
		e.takeEvents()
		took := e.take(first)
		now := clock.Now()
		if now >= nextWallClock {
			e.node.SetWallClock(now, time.Now().UnixMilli())
			nextWallClock = now.Add(time.Second)
		}
		e.node.Tick(now)
		e.beat.Store(int64(now))

		if took == 0 {
			e.askWait.Store(0)
		}
		if recent += took; now >= windowEnd {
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

func (e *engine) takeEvents() {
	e.events.Lock()
	events := e.events.list
	e.events.list = nil
	e.events.Unlock()
	for _, next := range events {
		next(clock.Now())
	}
}

// announce queues an event without waiting.
func (e *engine) announce(event input) {
	e.events.Lock()
	e.events.list = append(e.events.list, event)
	e.events.Unlock()
	select {
	case e.events.wake <- struct{}{}:
	default:
	}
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

// adopt returns once the node answers from this inventory, so that an apply is in force when it is acknowledged.
func (e *engine) adopt(v *inventory.Inventory) {
	catalog := query.NewCatalog(v)
	grid := node.Prepare(catalog)
	grid.Stock()
	e.grid.Store(grid)
	_, _ = inspect(e.ctx, e, func(now clock.Time) bool { // It fails only when the server is stopping.
		e.node.SetGrid(now, grid)
		e.catalog.Store(catalog)
		return true
	})
}

// Lead, Follow and Confirmed implement cluster.Events.

func (e *engine) Lead(epoch uint64) {
	e.announce(func(now clock.Time) { e.node.Lead(now, epoch) })
	e.leader.Store(int64(e.self))
}

func (e *engine) Follow(leader int) {
	e.announce(func(now clock.Time) { e.node.Follow(now, leader) })
	if grid := e.grid.Load(); e.leader.Swap(int64(leader)) == int64(e.self) && grid != nil {
		go grid.Stock()
	}
}

func (e *engine) Confirmed(epoch, token uint64) {
	e.announce(func(now clock.Time) { e.node.Confirmed(now, epoch, token) })
}

// LinkUp, FromField and LinkDown implement fieldlink.Handler.

func (e *engine) LinkUp(link uint64)   { e.feed(func(now clock.Time) { e.node.LinkUp(now, link) }) }
func (e *engine) LinkDown(link uint64) { e.feed(func(now clock.Time) { e.node.LinkDown(now, link) }) }
func (e *engine) FromField(link uint64, up *wire.Up) {
	arrived := clock.Now()
	e.feed(func(now clock.Time) { e.node.FromField(now, arrived, link, up) })
}

// Catalog, Leader and Field belong to httpapi.Engine.

func (e *engine) Catalog() *query.Catalog { return e.catalog.Load() }
func (e *engine) Leader() int             { return int(e.leader.Load()) }

func (e *engine) Field(ctx context.Context) (*httpapi.Field, error) {
	report, err := inspect(ctx, e, e.node.Report)
	if err != nil || !report.Leading {
		return nil, err
	}
	field := &httpapi.Field{
		Stations: report.Stations, StationsSynced: report.StationsSynced,
		Unreachable: report.Unreachable, UnreachableSensors: []httpapi.SilentSensor{},
		Probes: report.Probes, Pushes: report.Pushes, Vouches: report.Vouches,
		SensorCost: report.SensorCost, StationCost: report.StationCost,
		StreamingCostPerS: report.StreamingCost, PendingQueries: report.Pending,
	}
	for _, silent := range report.Silent {
		field.UnreachableSensors = append(field.UnreachableSensors, httpapi.SilentSensor(silent))
	}
	return field, nil
}
