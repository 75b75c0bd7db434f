package client

import "sync"

// audience is the races in progress, which must hear of any change of health. Each has a channel of its own,
// because tens of thousands of goroutines that select on one channel spend their time on its lock.
type audience struct {
	mu      sync.Mutex
	members map[signal]struct{}
}

func (a *audience) join(s signal) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.members[s] = struct{}{}
}

func (a *audience) leave(s signal) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.members, s)
}

func (a *audience) present() bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	return len(a.members) > 0
}

func (a *audience) tell() {
	a.mu.Lock()
	defer a.mu.Unlock()
	for s := range a.members {
		s.raise()
	}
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
