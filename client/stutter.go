package client

import (
	"cmp"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A server whose host takes much of its time is seldom silent for long, but now and then misses a short deadline.
// Its health checks show that well before: they take longer, by uneven amounts, while the other servers' do not.
const (
	// A check counts as no more than mostLag late, so that one pause is not a stutter.
	mostLag = 8 * time.Millisecond
	// A server stutters if its lag is over leastStutter plus three times the median server's. That allows for this process's own stalls.
	leastStutter = 1500 * time.Microsecond
	// stutterLasts outlasts the lull that comes from having no queries.
	stutterLasts = 5 * time.Second
)

// stutter is how unevenly a server replies to health checks.
type stutter struct {
	usual time.Duration // Only the monitor uses it. It falls at once, and rises slowly.
	lag   atomic.Int64  // how much longer than that they take, smoothed
	until atomic.Pointer[clock.Time]
}

func (s *stutter) note(took time.Duration) time.Duration {
	s.usual = cmp.Or(s.usual, took)
	s.usual = min(took, s.usual+(took-s.usual)/256)
	return time.Duration(s.lag.Add((int64(min(took-s.usual, mostLag)) - s.lag.Load()) / 8))
}

func (s *server) stutters() bool {
	until := s.stutter.until.Load()
	return until != nil && clock.Now() < *until
}

// noteTrip takes a health check's round trip. It leaves at least half of the ready servers in use, or their load would only grow.
func (s *server) noteTrip(took time.Duration) {
	s.trips.note(took)
	lag := s.stutter.note(took)
	if lag <= leastStutter {
		return
	}
	lags, avoided := []int64{int64(lag)}, 1
	for _, other := range s.pool.servers {
		if other != s && other.health() == ready && other.near == s.near {
			if lags = append(lags, other.stutter.lag.Load()); other.stutters() {
				avoided++
			}
		}
	}
	slices.Sort(lags)
	if median := time.Duration(lags[(len(lags)-1)/2]); lag > leastStutter+3*median && 2*avoided <= len(lags) {
		s.stutter.until.Store(new(clock.Now().Add(stutterLasts)))
	}
}
