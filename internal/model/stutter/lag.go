// Package stutter is what a caller decides about machines whose hosts take much of their time: the servers', and its own.
//
// Such a server is seldom silent for long, but now and then misses a short deadline.
// Its health checks show that well before: they take longer, by uneven amounts, than the other servers' do.
package stutter

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A check counts for a twelfth of the mean, and as no more than firstLag plus lagGrowth times the mean so far.
	// So one pause is never a stutter, but several can set a server apart however uneven the others are.
	firstLag, lagGrowth, lagChecks = 16 * time.Millisecond, 8, 12
	// A server stutters if its lag is over leastStutter plus twice the steadiest server's. That allows for the caller's own stalls.
	// It goes on until that is a quarter more than the steadiest's, since each return of its queries would lose some.
	leastStutter = 1500 * time.Microsecond
	// The worst lag fades over fadeTime, so that a lull in a spell changes little. It is forgotten once the mean has been under a quarter of it for calmTime.
	fadeTime, calmTime = 8 * time.Second, 5 * time.Second
)

// Lag is how much longer than usual a server's health checks take. The zero value has had none.
type Lag struct {
	// worst is the highest mean of late, and the mean was last near it at highAt.
	usual, mean, worst time.Duration
	notedAt, highAt    clock.Time
}

// Note takes a health check's round trip.
func (l *Lag) Note(now clock.Time, took time.Duration) {
	l.usual = cmp.Or(l.usual, took)
	l.usual = min(took, l.usual+(took-l.usual)/256)
	l.mean += (min(took-l.usual, firstLag+lagGrowth*l.mean) - l.mean) / lagChecks
	kept := 1 - now.Sub(l.notedAt).Seconds()/fadeTime.Seconds()
	if l.worst, l.notedAt = max(l.mean, time.Duration(float64(l.worst)*kept)), now; l.mean >= l.worst/4 {
		l.highAt = now
	} else if now.Sub(l.highAt) > calmTime {
		l.worst = l.mean
	}
}

// Server is one of those that a caller may choose between.
type Server struct {
	Lag   Lag
	Ready bool
	// Rank sets these. One that stutters is the last to be asked as a spare. The worst of those are also avoided as homes.
	Stutters, Avoided bool
}

// Rank compares servers that are about as far away. It leaves out any that has had no check.
func Rank(servers []*Server) {
	ranked := slices.DeleteFunc(slices.Clone(servers), func(s *Server) bool { return s.Lag.usual == 0 })
	slices.SortFunc(ranked, func(a, b *Server) int { return cmp.Compare(a.Lag.worst, b.Lag.worst) })
	// At least half of the ready ones stay in use, or their load would only grow.
	inUse := (len(slices.DeleteFunc(slices.Clone(ranked), func(s *Server) bool { return !s.Ready })) + 1) / 2
	for _, s := range ranked {
		allowed := 2 * ranked[0].Lag.worst
		if s.Stutters {
			allowed = ranked[0].Lag.worst * 5 / 4
		}
		s.Stutters = s.Lag.worst > leastStutter+allowed
		if s.Avoided = s.Stutters && inUse <= 0; s.Ready {
			inUse--
		}
	}
}
