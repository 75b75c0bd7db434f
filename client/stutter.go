package client

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A server whose host takes much of its time is seldom silent for long, but now and then misses a short deadline.
// Its health checks show that well before: they take longer, by uneven amounts, than the other servers' do.
const (
	// A check counts as no more than mostLag late, and for a twelfth of the mean, so that one pause is not a stutter.
	mostLag, lagChecks = 16 * time.Millisecond, 12
	// A server stutters if its lag is over leastStutter plus twice the steadiest server's. That allows for this process's own stalls.
	leastStutter = 1500 * time.Microsecond
	// stutterLasts outlasts the lull that comes from having no queries.
	stutterLasts = 5 * time.Second
)

// lag is how much longer than usual a server's health checks take. Its pool's ranking guards it.
type lag struct {
	usual, mean time.Duration
	// worst is the highest mean since worstAt.
	worst   time.Duration
	worstAt clock.Time
}

func (l *lag) note(took time.Duration) {
	l.usual = cmp.Or(l.usual, took)
	l.usual = min(took, l.usual+(took-l.usual)/256)
	l.mean += (min(took-l.usual, mostLag) - l.mean) / lagChecks
	if now := clock.Now(); l.mean >= l.worst || now.Sub(l.worstAt) > stutterLasts {
		l.worst, l.worstAt = l.mean, now
	}
}

// noteTrip takes a health check's round trip, and ranks the server's centre anew.
func (s *server) noteTrip(took time.Duration) {
	s.trips.note(took)
	s.pool.ranking.Lock()
	defer s.pool.ranking.Unlock()
	s.lag.note(took)
	ranked := slices.DeleteFunc(slices.Clone(s.pool.servers), func(other *server) bool {
		return other.near != s.near || other.lag.usual == 0 || other != s && other.health() == down
	})
	slices.SortFunc(ranked, func(a, b *server) int { return cmp.Compare(a.lag.worst, b.lag.worst) })
	inUse := (len(slices.DeleteFunc(slices.Clone(ranked), func(other *server) bool { return other.health() != ready })) + 1) / 2
	for _, other := range ranked {
		stutters := other.lag.worst > leastStutter+2*ranked[0].lag.worst
		other.stutters.Store(stutters)
		// At least half of the ready ones stay in use, or their load would only grow.
		if other.avoided.Store(stutters && inUse <= 0); other.health() == ready {
			inUse--
		}
	}
}

func (s *server) steadier(than *server) bool { return than.stutters.Load() && !s.stutters.Load() }
