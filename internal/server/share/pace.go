package share

import (
	"math/bits"
	"sync"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Pace tells connections apart by how they ask. It is 0 for a first request, 1 for a mean pause between requests
// of under briefPause, and one more for each doubling. Those of a flood are much alike, whatever their pace.
type Pace int

const (
	paces      = 8
	briefPause = 16 * time.Millisecond
	// The mean is of about this many pauses, so that neither a burst nor a stall of the caller's moves it far.
	pausesKept = 16
)

// Pauses follows one connection. It is safe for concurrent use.
type Pauses struct {
	mu     sync.Mutex
	count  int
	busyAt clock.Time
	mean   time.Duration
}

// Asked takes when a request was sent.
func (p *Pauses) Asked(sent clock.Time) Pace {
	p.mu.Lock()
	defer p.mu.Unlock()
	pace := 0
	if p.count > 0 {
		p.mean += (max(0, sent.Sub(p.busyAt)) - p.mean) / time.Duration(p.count)
		pace = min(1+bits.Len64(uint64(p.mean/briefPause)), paces-1)
	}
	p.count, p.busyAt = min(p.count+1, pausesKept), sent
	return Pace(pace)
}

// Replied begins a pause.
func (p *Pauses) Replied(now clock.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.busyAt = now
}
