package server

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/engine/host"
	"halden.example/bracket/internal/model/clock"
)

const (
	// After longestPulse, nothing waits any longer for a slow turn: neither the other turns, nor their messages.
	longestPulse = briefTurn
	// workPerThread is the least work that another thread is woken for.
	workPerThread = 400 * time.Microsecond
)

// pulsed is a loop, as a pulse sees it. Only one goroutine uses it at a time.
type pulsed interface {
	// due reports whether it needs a turn, and about how long that will take.
	due(now clock.Time) (needed bool, work time.Duration)
	// pulse takes a turn, and reports false if the loop needs a goroutine to itself.
	pulse() (stays bool)
}

// holder keeps back messages, so that those for one connection share a write.
type holder interface {
	Hold()
	Release()
}

// pulse gives the nodes of a crowded server their turns together, from one timer, and lets their messages go together.
// Waking a thread and writing to a socket each cost more than the usual turn does.
//
// It has no goroutine of its own. Each loop that joins lends it one, so there are always enough for every turn to be slow at once.
type pulse struct {
	now     func() clock.Time
	holders []holder
	// A lent goroutine waits for timer, and begins a pulse, or for calls, and helps with one.
	timer, overdue *time.Timer
	calls          chan struct{}

	mutex           sync.Mutex
	resting, queued []pulsed
	// turning counts the turns in hand that this pulse, which has the given number, is holding messages for.
	number, turning int
	holding         bool
}

func newPulse(now func() clock.Time) *pulse {
	const mostLoops = 1 << 16
	p := &pulse{now: now, timer: time.NewTimer(0), calls: make(chan struct{}, mostLoops)}
	p.overdue = time.AfterFunc(longestPulse, p.relieve)
	return p
}

// join lends the caller's goroutine until some loop leaves, and returns that. It need not be the one that joined.
func (p *pulse) join(l pulsed) (left pulsed) {
	p.mutex.Lock()
	p.resting = append(p.resting, l)
	p.mutex.Unlock()
	for {
		select {
		case <-p.timer.C:
			p.begin(p.now())
		case <-p.calls:
		}
		for l, number := p.next(); l != nil; l, number = p.next() {
			stays := l.pulse()
			if p.turned(l, number, stays); !stays {
				return l
			}
		}
	}
}

func (p *pulse) begin(now clock.Time) {
	p.timer.Reset(clock.StartOf(now.Sample(host.PulseEvery)+1, host.PulseEvery).Sub(now))
	p.mutex.Lock()
	defer p.mutex.Unlock()
	var all time.Duration
	p.resting = slices.DeleteFunc(p.resting, func(l pulsed) bool {
		needed, work := l.due(now)
		if needed {
			p.queued, all = append(p.queued, l), all+work
		}
		return needed
	})
	if p.number, p.turning = p.number+1, 0; len(p.queued) == 0 {
		p.hold(false)
		return
	}
	p.hold(true)
	p.overdue.Reset(longestPulse)
	// The caller takes turns too, and one core is left for deadlines.
	p.call(min(int(all/workPerThread), len(p.queued)-1, runtime.GOMAXPROCS(0)-2))
}

func (p *pulse) call(goroutines int) {
	for range goroutines - len(p.calls) {
		p.calls <- struct{}{}
	}
}

func (p *pulse) next() (l pulsed, number int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.queued) == 0 {
		return nil, 0
	}
	l = p.queued[0]
	p.queued, p.turning = slices.Delete(p.queued, 0, 1), p.turning+1
	return l, p.number
}

func (p *pulse) turned(l pulsed, number int, stays bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if stays {
		p.resting = append(p.resting, l)
	} else {
		p.call(min(1, len(p.queued))) // It takes the caller's place.
	}
	if number == p.number {
		p.turning--
	}
	if p.turning+len(p.queued) == 0 {
		p.overdue.Stop()
		p.hold(false)
	}
}

func (p *pulse) relieve() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hold(false)
	p.call(len(p.queued))
}

func (p *pulse) hold(wanted bool) {
	if wanted == p.holding {
		return
	}
	p.holding = wanted
	for _, h := range p.holders {
		if wanted {
			h.Hold()
		} else {
			h.Release()
		}
	}
}

// withheld is a holder for messages to other servers. It keeps their order.
type withheld[T any] struct {
	pass func(server int, m *T)

	mutex    sync.Mutex
	holding  bool
	messages []addressed[T]
}

type addressed[T any] struct {
	server  int
	message *T
}

func (w *withheld[T]) send(server int, m *T) {
	w.mutex.Lock()
	holding := w.holding
	if holding {
		w.messages = append(w.messages, addressed[T]{server, m})
	}
	w.mutex.Unlock()
	if !holding {
		w.pass(server, m)
	}
}

func (w *withheld[T]) Hold() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.holding = true
}

func (w *withheld[T]) Release() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, m := range w.messages {
		w.pass(m.server, m.message)
	}
	clear(w.messages)
	w.holding, w.messages = false, w.messages[:0]
}
