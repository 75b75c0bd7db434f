package shortcut

import (
	"log"
	"net/http"
	"runtime/debug"
	"sync"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/socket"
)

const (
	// A loop that has connections looks at them every lookEvery, since Go's poller is slow to wake it when cores are short.
	lookEvery = 5 * time.Millisecond
	// Each sweepEvery it finds those that are idle, slow or closed.
	sweepEvery = time.Second
	// A turn reads from about mostEvents connections at most.
	mostEvents = 1024
	// bufferBytes is that of net/http.
	bufferBytes = 4 << 10
)

// loop is one goroutine, which reads its connections' requests and runs their tasks.
type loop struct {
	server *Server
	poller *socket.Poller

	// calls is by key.
	calls []*Call
	free  []int32
	// Whatever has not been found by a poll came after quietAt.
	quietAt clock.Time
	buffer  []byte
	// common is the last head that had no secret, for connections that have none yet.
	common *head
	out    responder

	mu             sync.Mutex
	tasks          lanes
	parked, closed bool
	// ending says that it is to stop once it has no calls.
	ending bool
}

func startLoop(s *Server, poller *socket.Poller) *loop {
	l := &loop{server: s, poller: poller, tasks: lanes{}, buffer: make([]byte, bufferBytes), out: responder{header: s.route.Header}}
	go l.run()
	return l
}

// do never waits. It reports false if the loop has stopped.
func (l *loop) do(c *Call, run func()) bool { return l.doIn(Lane{}, c, run) }

func (l *loop) doIn(lane Lane, c *Call, run func()) bool {
	return l.add(func() { l.tasks[lane] = append(l.tasks[lane], task{c, run}) })
}

func (l *loop) doLast(run func()) bool {
	return l.add(func() { l.tasks.afterAll(run) })
}

func (l *loop) add(enqueue func()) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.closed {
		return false
	}
	if enqueue(); l.parked {
		l.parked = false
		l.poller.Interrupt()
	}
	return true
}

func (l *loop) run() {
	defer l.poller.Close()
	events := make([]socket.Event, 0, socket.MostEvents)
	var tasks []task
	for sweepAt := clock.Now(); ; {
		began := clock.Now()
		if began >= sweepAt {
			l.sweep(began)
			sweepAt = began.Add(sweepEvery)
		}
		switch parks, closed := l.park(); {
		case closed:
			return
		case parks:
			events = l.poller.Wait(events[:0])
		default:
			events = l.poller.Poll(events[:0])
		}
		// Reading must outrun replying, or requests would wait in their sockets, in no order but that of their coming.
		drained := len(events) < socket.MostEvents
		for before := len(events); !drained && before < mostEvents; before = len(events) {
			events = l.poller.Poll(events)
			drained = len(events)-before < socket.MostEvents
		}
		if each := l.server.route.EachTurn; each != nil {
			each()
		}
		l.mu.Lock()
		l.parked, tasks = false, l.tasks.take(tasks[:0])
		l.mu.Unlock()
		// Replies come before new requests. Each key's events come before any task can give it to another.
		for _, e := range events {
			if c := l.calls[e.Key]; c != nil {
				c.stir(e.HungUp)
				tasks = append(tasks, task{call: c})
			}
		}
		for _, t := range tasks {
			l.perform(t)
		}
		if clear(tasks); drained {
			l.quietAt = began
		}
	}
}

func (l *loop) park() (parks, closed bool) {
	wait, empty := lookEvery, len(l.free) == len(l.calls)
	if empty {
		wait = time.Hour
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.parked = len(l.tasks) == 0; l.parked {
		l.poller.Limit(time.Now().Add(wait))
	}
	l.closed = l.parked && l.ending && empty
	return l.parked, l.closed
}

// perform also goes on to the call's next request.
func (l *loop) perform(t task) {
	if t.call == nil {
		t.run()
		return
	}
	defer func() {
		if report(recover(), t.call) {
			t.call.close()
		}
	}()
	if t.run != nil {
		t.run()
	}
	t.call.advance()
}

// report reports whether there was a panic. As in net/http, that ends only its own connection.
func report(cause any, c *Call) bool {
	if cause != nil && cause != http.ErrAbortHandler { //nolint:errorlint // net/http compares it so too.
		log.Printf("panic serving %v: %v\n%s", c.origin.RemoteAddr(), cause, debug.Stack())
	}
	return cause != nil
}

func (l *loop) adopt(c *Call) {
	if len(l.free) == 0 {
		l.free, l.calls = append(l.free, int32(len(l.calls))), append(l.calls, nil)
	}
	c.key, l.free = l.free[len(l.free)-1], l.free[:len(l.free)-1]
	l.calls[c.key], c.head, c.since = c, l.common, clock.Now()
	if l.server.stopping.Load() || l.poller.Watch(c.socket, c.key) != nil {
		c.close()
	} else if c.stirred {
		c.unwatched = true
		l.perform(task{call: c})
	}
}

// release reports false if the call had left already.
func (l *loop) release(c *Call) bool {
	if c.state == left {
		return false
	}
	l.calls[c.key], l.free, c.state = nil, append(l.free, c.key), left
	c.cancel()
	return true
}

func (l *loop) sweep(now clock.Time) {
	for _, c := range l.calls {
		switch {
		case c == nil:
		case c.socket.Raw.Control(func(uintptr) {}) != nil: // Someone else has closed it.
			c.stir(true)
			l.perform(task{call: c})
		case c.state != idle:
		case (!c.served || len(c.pending) > 0) && now.Sub(c.since) > sweepEvery:
			c.giveBack() // net/http has the timeouts for a first request, and for a slow one.
		case now.Sub(c.since) > l.server.IdleTimeout:
			c.close()
		}
	}
}

func (l *loop) closeIdle() {
	for _, c := range l.calls {
		if c != nil && c.state == idle {
			c.close()
		}
	}
}

// close leaves the loop running until its calls in hand have ended, so that their tasks free what they hold.
func (l *loop) close() {
	l.closeIdle()
	for _, c := range l.calls {
		if c != nil {
			_ = c.socket.Close()
			c.stir(true)
			c.cancel()
		}
	}
	l.ending = true
}
