package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// A question is hot, and its tallies are worth keeping, once it has been asked hotQueries times within hotWindow.
	// Rounds would not do as a measure, since a question that is held back has few.
	hotQueries = 4
	hotWindow  = time.Second
)

// heat counts recent queries.
type heat struct {
	queries int
	since   clock.Time
	// recurs stays set once it has been hot.
	recurs bool
}

func (h *heat) warm(now clock.Time) {
	if now.Sub(h.since) > hotWindow {
		h.queries, h.since = 0, now
	}
	h.queries++
	h.recurs = h.recurs || h.hot()
}

func (h *heat) hot() bool { return h.queries >= hotQueries }
