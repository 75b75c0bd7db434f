package waiting

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Gone is closed once nobody waits for a query's reply. It may be nil.
// Whoever holds such a query drops it and replies with nil, and its caller is charged for it until then.
type Gone <-chan struct{}

// Closed never waits.
func (g Gone) Closed() bool {
	select {
	case <-g:
		return true
	default:
		return false
	}
}

// A sweep begins each sweepEvery. It finds up to sweepShare queries in a turn, so that a stream which hangs up on thousands delays nobody else.
const sweepEvery, sweepShare = 100 * time.Millisecond, 64

// Sweep paces the search for queries whose callers have gone. The zero value is ready.
type Sweep struct {
	next  clock.Time
	begun bool
	found int
}

// Due reports whether to search in this turn.
func (s *Sweep) Due(now clock.Time) bool {
	if s.begun && now < s.next && s.found < sweepShare {
		return false
	}
	*s = Sweep{next: now.Add(sweepEvery), begun: true}
	return true
}

// Finds reports whether to let go of a query in this turn.
func (s *Sweep) Finds(g Gone) bool {
	if s.found >= sweepShare || !g.Closed() {
		return false
	}
	s.found++
	return true
}
