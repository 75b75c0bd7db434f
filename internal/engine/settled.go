package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// A question is hot, and its tallies are worth keeping, once it has had hotRounds rounds within hotWindow.
	hotRounds = 4
	hotWindow = time.Second
)

// heat counts recent rounds.
type heat struct {
	rounds int
	since  clock.Time
}

func (h *heat) warm(now clock.Time) (hot bool) {
	if now.Sub(h.since) > hotWindow {
		h.rounds, h.since = 0, now
	}
	h.rounds++
	return h.rounds >= hotRounds
}

// census is what the lanes of one count share, whatever their deadlines.
type census struct {
	heat
	// settled has an entry for each part of each group, once the count is hot.
	settled [][]settledPart
	used    clock.Time
}

// settledPart is a part whose every sensor is on a known side of the threshold, from one instant until another.
// More evidence cannot change that, so unlike a tally it outlives the station's frames, unless one brings an upset.
type settledPart struct {
	from, until clock.Time
	// deadline is the one for which the need of vouches was noted. A shorter one must note it again.
	deadline time.Duration
	upsets   uint32
	count    int32
}

func (e *Engine) censusOf(now clock.Time, question string) *census {
	c := e.censuses[question]
	if c == nil {
		c = &census{heat: heat{since: now}}
		e.censuses[question] = c
	}
	c.used = now
	return c
}

func (e *Engine) stands(s *settledPart, r *round, p *part) bool {
	return s.from <= r.instant && r.instant < s.until && s.deadline <= r.lane.deadline && s.upsets == e.store.Upsets[p.station]
}

// remember keeps a count's tally of a part if it is settled, and is not older than the one in its place.
func (e *Engine) remember(s *settledPart, r *round, p *part, t *partTally) {
	if t.exact() && t.ends > t.instant && t.instant >= s.from {
		*s = settledPart{t.instant, t.ends, r.lane.deadline, e.store.Upsets[p.station], int32(t.proven.Lo)}
	}
}

func perPart[T any](layouts []*layout) [][]T {
	all := make([][]T, len(layouts))
	for i, l := range layouts {
		all[i] = make([]T, len(l.parts))
	}
	return all
}
