package resolver

import (
	"sync"
	"time"
)

// The prices follow about the last priceMemory of searching, by its counted steps.
const priceMemory = 50 * time.Millisecond

// prices is what searches have really taken lately, beside what their steps were counted as. The zero value goes by the count.
type prices struct {
	mutex sync.Mutex
	// saved is the share of the counted time that was not needed.
	saved float64
}

// stopwatch times one search, without its waits.
type stopwatch struct {
	counted, took time.Duration
	// since is zero while it is stopped.
	since time.Time
}

func (s *stopwatch) start(counted time.Duration) { s.counted, s.since = s.counted+counted, time.Now() }

func (s *stopwatch) stop() {
	if !s.since.IsZero() {
		s.took, s.since = s.took+time.Since(s.since), time.Time{}
	}
}

func (p *prices) of(counted time.Duration) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Duration(float64(counted) * (1 - p.saved))
}

// learn takes no search to be dearer than it was counted, so that a stall raises no price for long.
func (p *prices) learn(s *stopwatch) {
	if s.took <= 0 {
		return
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.saved += (max(0, 1-float64(s.took)/float64(s.counted)) - p.saved) * min(1, float64(s.counted)/float64(priceMemory))
}
