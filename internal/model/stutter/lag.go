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

// CheckEvery is how often a busy caller checks a server that is well.
const CheckEvery = 100 * time.Millisecond

const (
	// A check counts for a twelfth of the mean, and as no more than firstLag plus lagGrowth times the mean so far.
	// So one pause is never a stutter, but several can set a server apart however uneven the others are.
	firstLag, lagGrowth, lagChecks = 16 * time.Millisecond, 8, 12
	// A server stutters if its lag is over leastStutter plus twice the steadiest server's. That allows for the caller's own stalls.
	// It goes on until that is a quarter more than the steadiest's, since each return of its queries would lose some.
	leastStutter = 1500 * time.Microsecond
	// The worst lag fades over fadeTime, so that a lull in a spell changes little. It is forgotten once the mean has been under a quarter of it for calmTime.
	fadeTime, calmTime = 8 * time.Second, 5 * time.Second
	// A lag of over leastStop shows a stop. A server stalls if those took over leastStall of about the last stopMemory in which it was checked.
	leastStop, leastStall, stopMemory = 10 * time.Millisecond, 0.03, 8 * time.Second
)

// Lag is how much longer than usual a server's health checks take. The zero value has had none.
type Lag struct {
	// worst is the highest mean of late, and the mean was last near it at highAt.
	usual, mean, worst time.Duration
	notedAt, highAt    clock.Time
	// stopped is the share of the time that it has spent in stops.
	stopped float64
}

// Note takes a health check's round trip, and how long the server had been quiet when that left.
func (l *Lag) Note(now clock.Time, took, quiet time.Duration) {
	l.usual = cmp.Or(l.usual, took)
	l.usual = min(took, l.usual+(took-l.usual)/256)
	l.mean += (min(took-l.usual, firstLag+lagGrowth*l.mean) - l.mean) / lagChecks
	l.noteStop(min(now.Sub(l.notedAt)-took, CheckEvery), min(took-l.usual, usualStop), quiet)
	kept := 1 - now.Sub(l.notedAt).Seconds()/fadeTime.Seconds()
	if l.worst, l.notedAt = max(l.mean, time.Duration(float64(l.worst)*kept)), now; l.mean >= l.worst/4 {
		l.highAt = now
	} else if now.Sub(l.highAt) > calmTime {
		l.worst = l.mean
	}
}

// noteStop counts the quiet before a late check as part of the stop. So the share comes out the same for a server that is in use,
// which is checked at every stop, and for an idle one, whose routine checks meet only a few.
func (l *Lag) noteStop(sinceLast, lag, quiet time.Duration) {
	sinceLast = max(0, sinceLast)
	if l.stopped *= 1 - (sinceLast+lag).Seconds()/stopMemory.Seconds(); lag > leastStop {
		l.stopped += (min(quiet, sinceLast) + lag).Seconds() / stopMemory.Seconds()
	}
}

// stalls reports whether the server keeps stopping, whatever the others do.
func (l *Lag) stalls() bool { return l.stopped > leastStall }

// Server is one of those that a caller may choose between.
type Server struct {
	Lag   Lag
	Load  Load
	Ready bool
	// Rank sets these. One that stutters is a home only when the steady ones are busy. The worst are avoided for short deadlines even then.
	Stutters, Avoided bool
}

// Troubled reports whether a caller should keep checking all of this server's rivals, so as to know where else to go.
func (s *Server) Troubled() bool { return s.Stutters || s.Lag.stalls() }

// Steadier reports whether s is clearly the better one to ask. Servers that are much alike are equals, so that they share the work.
func (s *Server) Steadier(than *Server) bool {
	if s.Stutters != than.Stutters {
		return than.Stutters
	}
	return than.Lag.stalls() && s.Lag.stopped < than.Lag.stopped*3/4
}

// Rank compares servers that are about as far away. It leaves out any that has had no check.
func Rank(servers []*Server) {
	ranked := slices.DeleteFunc(slices.Clone(servers), func(s *Server) bool { return s.Lag.usual == 0 })
	// If all of them stall, even the steadiest's worst lag is a matter of luck. Their shares of stopped time are surer.
	allStall := !slices.ContainsFunc(ranked, func(s *Server) bool { return !s.Lag.stalls() })
	slices.SortFunc(ranked, func(a, b *Server) int {
		if allStall {
			return cmp.Compare(a.Lag.stopped, b.Lag.stopped)
		}
		return cmp.Compare(a.Lag.worst, b.Lag.worst)
	})
	// At least half of the ready ones stay in use, or their load would only grow.
	inUse := (len(slices.DeleteFunc(slices.Clone(ranked), func(s *Server) bool { return !s.Ready })) + 1) / 2
	for _, s := range ranked {
		switch steadiest := &ranked[0].Lag; {
		case allStall:
			s.Stutters = s.Lag.stopped > leastStall+2*steadiest.stopped
		case s.Stutters:
			s.Stutters = s.Lag.worst > leastStutter+steadiest.worst*5/4
		default:
			s.Stutters = s.Lag.worst > leastStutter+2*steadiest.worst
		}
		if s.Avoided = s.Stutters && inUse <= 0; s.Ready {
			inUse--
		}
	}
}
