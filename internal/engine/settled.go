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

func (h *heat) warm(now clock.Time) {
	if now.Sub(h.since) > hotWindow {
		h.rounds, h.since = 0, now
	}
	h.rounds++
}

func (h *heat) hot() bool { return h.rounds >= hotRounds }

// census is what the lanes of one count share, whatever their deadlines.
type census struct {
	heat
	// settled has an entry for each part of each group, once the count is hot.
	settled [][]settledPart
	used    clock.Time
}

// settledPart is those sensors of a part that are on a known side of the threshold, from one instant until another.
// More evidence cannot change that, so unlike a tally it outlives the station's frames, unless one brings an upset.
type settledPart struct {
	from, until clock.Time
	station     int32
	upsets      uint32
	// unsettled is the other sensors, and count how many of the settled ones pass.
	unsettled memberMask
	count     uint16
	// deadlineMs is the deadline for which the need of vouches was noted. A shorter one must note it again.
	deadlineMs uint16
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

func (e *Engine) stands(s *settledPart, r *round) bool {
	return s.from <= r.instant && r.instant < s.until && s.deadlineMs <= r.lane.deadlineMs && s.upsets == e.store.Upsets[s.station]
}

// remember keeps what a tally has settled, unless it is older than what is in its place.
func (e *Engine) remember(s *settledPart, r *round, t *partTally, unsettled memberMask) {
	if !e.stands(s, r) {
		if t.ends == t.instant || t.instant < s.from {
			return
		}
		*s = settledPart{from: t.instant, until: t.ends, station: t.station, upsets: e.store.Upsets[t.station], deadlineMs: r.lane.deadlineMs}
	}
	s.unsettled, s.count = unsettled, uint16(t.proven.Lo)
}

func perPart[T any](layouts []*layout) [][]T {
	all := make([][]T, len(layouts))
	for i, l := range layouts {
		all[i] = make([]T, len(l.parts))
	}
	return all
}
