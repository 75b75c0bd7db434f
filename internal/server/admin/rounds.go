package admin

import (
	"context"
	"sync"
	"time"
)

// roundEvery bounds what a flood of bad tokens costs the other servers.
const roundEvery = 10 * time.Millisecond

// rounds does one piece of work at a time, for all who came before it began.
// Nobody joins a round that has begun, since its answers may be older than their request.
type rounds struct {
	// unpaced is for rounds that only a good token can ask for, and that must be quick.
	unpaced bool
	mutex   sync.Mutex
	// last is the latest that has begun.
	next, last *round
}

type round struct {
	done      chan struct{}
	began     time.Time
	succeeded bool
}

// join reports whether the next round succeeded before ctx ended. That round goes on for the others if it does end.
func (r *rounds) join(ctx context.Context, work func() bool) bool {
	r.mutex.Lock()
	if r.next == nil {
		r.next = &round{done: make(chan struct{})}
		go r.run(r.last, r.next, work)
	}
	joined := r.next
	r.mutex.Unlock()
	select {
	case <-joined.done:
		return joined.succeeded
	case <-ctx.Done():
		return false
	}
}

func (r *rounds) run(last, next *round, work func() bool) {
	if last != nil {
		<-last.done
		if !r.unpaced {
			time.Sleep(time.Until(last.began.Add(roundEvery)))
		}
	}
	r.mutex.Lock()
	r.next, r.last, next.began = nil, next, time.Now()
	r.mutex.Unlock()
	next.succeeded = work()
	close(next.done)
}
