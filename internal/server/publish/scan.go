package publish

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// restBetweenScans is longer than a master takes from one read of a scan to the next.
const restBetweenScans = 100 * time.Millisecond

// place is where a read begins.
type place struct{ unit, first int }

// scan decides which of a connection's reads may share a poll. With one for each, a long scan would take minutes.
// A pause with the clock stopped hides the rest between two scans, so the start of one is also known by what it reads.
type scan struct {
	// Reads until sharedUntil may be shown what was polled after since.
	since, sharedUntil, answeredAt clock.Time
	earlier                        map[place]lastRead
}

type lastRead struct {
	since     clock.Time
	afterRest bool
}

func newScan() scan {
	return scan{sharedUntil: -clock.Never, answeredAt: -clock.Never, earlier: map[place]lastRead{}}
}

// sinceFor gives the time after which a poll must have been sent, to serve a read that came just now.
func (s *scan) sinceFor(at place, came clock.Time) clock.Time {
	if last, again := s.earlier[at]; came > s.sharedUntil || again && (last.afterRest || last.since == s.since) {
		s.since, s.sharedUntil = came, -clock.Never
	}
	return s.since
}

func (s *scan) answered(at place, came, now clock.Time) {
	s.earlier[at] = lastRead{s.since, came > s.answeredAt.Add(restBetweenScans)}
	if s.answeredAt = now; s.since == came {
		s.sharedUntil = now.Add(pollEvery)
	}
}
