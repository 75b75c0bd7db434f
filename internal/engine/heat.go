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
