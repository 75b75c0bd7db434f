package client

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/stutter"
)

// noteTrip takes a health check's round trip, and ranks the server's centre anew.
func (s *server) noteTrip(took time.Duration) {
	s.trips.note(took)
	s.pool.ranking.Lock()
	defer s.pool.ranking.Unlock()
	s.ranked.Lag.Note(clock.Now(), took)
	var rivals []*stutter.Server
	for _, other := range s.pool.servers {
		if h := other.health(); other.near == s.near && (other == s || h != down) {
			other.ranked.Ready, rivals = h == ready, append(rivals, &other.ranked)
		}
	}
	stutter.Rank(rivals)
	for _, other := range s.pool.servers {
		other.stutters.Store(other.ranked.Stutters)
		other.avoided.Store(other.ranked.Avoided)
	}
}

func (s *server) steadier(than *server) bool { return than.stutters.Load() && !s.stutters.Load() }
