package client

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// listeners is the races in progress, which must hear of any change of health. Each has a channel of its own,
// because tens of thousands of goroutines that select on one channel spend their time on its lock.
// Nor do they share a lock to leave by: a race that is out of time must not wait while all the others are told.
type listeners struct {
	members sync.Map
	size    atomic.Int64
	// untold counts the changes that a goroutine has yet to pass on.
	untold atomic.Int64
}

// listener is one race. While the server that has its query is ready, no other's health matters to it.
type listener struct {
	signal
	holder atomic.Pointer[server]
}

func (a *listeners) join(s *listener) {
	a.size.Add(1)
	a.members.Store(s, nil)
}

func (a *listeners) leave(s *listener) {
	a.members.Delete(s)
	a.size.Add(-1)
}

func (a *listeners) present() bool { return a.size.Load() > 0 }

// crowd lets the races that are woken run a few at a time, so that one whose time is up does not queue for a core behind thousands.
type crowd int

func (c *crowd) add() {
	if *c++; *c%16 == 0 {
		runtime.Gosched()
	}
}

// tell never waits.
func (a *listeners) tell() {
	if a.untold.Add(1) > 1 {
		return
	}
	go func() {
		for changes := int64(1); changes > 0; changes = a.untold.Add(-changes) {
			changes = a.untold.Load()
			var woken crowd
			for member := range a.members.Range {
				l := member.(*listener)
				if holder := l.holder.Load(); holder == nil || holder.health() != ready {
					l.raise()
					woken.add()
				}
			}
		}
	}()
}

// signal wakes one goroutine. Raising it never waits, and twice is the same as once.
type signal chan struct{}

func newSignal() signal { return make(signal, 1) }

func (s signal) raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}
