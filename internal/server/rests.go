package server

import (
	"sync"

	"halden.example/bracket/internal/model/clock"
)

// rests knows which of a server's loops are at work, and since when they have had no rest. It is safe for concurrent use.
type rests struct {
	mutex     sync.Mutex
	busySince map[any]clock.Time
}

// work comes before each turn of a loop.
func (r *rests) work(loop any, now clock.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.busySince == nil {
		r.busySince = map[any]clock.Time{}
	}
	if _, busy := r.busySince[loop]; !busy {
		r.busySince[loop] = now
	}
}

// rest is for a loop that has time to spare, or has ended.
func (r *rests) rest(loop any) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.busySince, loop)
}

// latest is a time since which each loop has rested.
func (r *rests) latest(now clock.Time) clock.Time {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, since := range r.busySince {
		now = min(now, since)
	}
	return now
}
