package mqtt

import (
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// A node's turn is the mean time between its last messages.
	fewestTurns, turnsKept = 3, 32
	// Once it has had so many breaks within auditEvery, they are its habit, and only a far longer one counts.
	usualBreaks = 3
)

// rhythm finds the silences of a node that could hide a loss with no gap.
// That takes a birth, and as many messages as its numbers had reached, so a node that keeps its pace is silent for as many turns.
type rhythm struct {
	turn time.Duration
	// turns counts those that have been measured, and reached its data since its numbers began again.
	turns, reached int
	// Its last message came at heardAt, and was made then, or tells no time.
	heardAt clock.Time
	made    time.Time
	// It has had so many breaks since countedFrom.
	breaks       int
	longestBreak time.Duration
	countedFrom  clock.Time
}

// take is given each message that is in sequence.
func (h *rhythm) take(r *report) (isBreak bool) {
	silence, made := r.by.Sub(h.heardAt), later(r.sent, r.made)
	if !made.IsZero() && !h.made.IsZero() {
		// A stall on the way is no silence, and can hide one.
		stamped := max(0, made.Sub(h.made))
		silence = min(max(silence, stamped-coarsestClock), stamped+coarsestClock)
	}
	if h.heardAt, h.made = r.by, made; r.isData() {
		isBreak = h.reached > 0 && h.takeSilence(silence) && !h.isHabit(r.now, silence)
		h.reached++
	}
	if r.kind == "NBIRTH" || r.Seq == 0 {
		h.reached = 0
	}
	return isBreak
}

// takeSilence allows for a node that has been a quarter quicker than usual.
func (h *rhythm) takeSilence(silence time.Duration) (isLongEnough bool) {
	isLongEnough = h.turns >= fewestTurns && silence > h.turn/2+h.turn*time.Duration(h.reached-h.reached/4)
	h.turns = min(h.turns+1, turnsKept)
	h.turn += (silence - h.turn) / time.Duration(h.turns)
	return isLongEnough
}

func (h *rhythm) isHabit(now clock.Time, silence time.Duration) bool {
	if h.breaks == 0 || now.Sub(h.countedFrom) > auditEvery {
		h.breaks, h.longestBreak, h.countedFrom = 0, 0, now
	}
	usual := h.breaks >= usualBreaks && silence < 2*h.longestBreak
	h.breaks, h.longestBreak = h.breaks+1, max(h.longestBreak, silence)
	return usual
}
