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
	// recurs stays set once it has been hot.
	recurs bool
}

func (h *heat) warm(now clock.Time) {
	if now.Sub(h.since) > hotWindow {
		h.rounds, h.since = 0, now
	}
	h.rounds++
	h.recurs = h.recurs || h.hot()
}

func (h *heat) hot() bool { return h.rounds >= hotRounds }

// census is what the lanes of one count share, whatever their deadlines.
type census struct {
	heat
	// settled has an entry for each part of each group, once the count is hot.
	settled [][]settledPart
	used    clock.Time
}

// validity is the instants for which some evidence about one sample holds. More evidence only tightens it,
// so unlike a tally it outlives the station's frames, unless one brings an upset.
type validity struct {
	from, until clock.Time
	station     int32
	upsets      uint32
}

// settledPart is those sensors of a part that are on a known side of the threshold.
type settledPart struct {
	validity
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

func (e *Engine) holds(v *validity, r *round) bool {
	return v.from <= r.instant && r.instant < v.until && v.upsets == e.store.Upsets[v.station]
}

func (e *Engine) stands(s *settledPart, r *round) bool {
	return s.deadlineMs <= r.lane.deadlineMs && e.holds(&s.validity, r)
}

func perPart[T any](layouts []*layout) [][]T {
	all := make([][]T, len(layouts))
	for i, l := range layouts {
		all[i] = make([]T, len(l.parts))
	}
	return all
}
