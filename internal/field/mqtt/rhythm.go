package mqtt

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A node's turn is the mean time between its last messages.
	turnsKept = 32
	// A silence is its habit once it has had so many like it lately.
	usualSilences = 3
	// A pace is even once it has lasted for so many of its longest silences, and is no mere burst.
	evenAfter, longestBurst = 4, 3 * time.Second
)

// rhythm finds the silences of a node that could hide a loss with no gap.
// That takes a birth, and as many messages as its numbers had reached, so a node that keeps its pace is silent for as many turns.
type rhythm struct {
	turn time.Duration
	// turns counts those that have been measured, and reached its data since its numbers began again.
	turns, reached int
	// Its last message came at heardAt, with this timestamp.
	heardAt clock.Time
	sent    time.Time
	longest []silence
	// watched is the sum of its silences.
	watched time.Duration
}

type silence struct {
	length  time.Duration
	endedAt clock.Time
}

// take must be given every message, so that the pace is known by the next birth.
func (h *rhythm) take(r *report, isNext bool) (isBreak bool) {
	quiet := r.by.Sub(h.heardAt)
	if !r.sent.IsZero() && !h.sent.IsZero() {
		// A stall on the way is no silence, and can hide one.
		stamped := max(0, r.sent.Sub(h.sent))
		quiet = min(max(quiet, stamped-coarsestClock), stamped+coarsestClock)
	}
	if h.heardAt, h.sent = r.by, r.sent; r.isData() {
		isBreak = isNext && h.reached > 0 && h.takeSilence(r.now, quiet)
		h.reached++
	}
	if r.kind == "NBIRTH" || r.Seq == 0 {
		h.reached = 0
	}
	return isBreak
}

// takeSilence allows for a node that has been a quarter quicker than usual.
func (h *rhythm) takeSilence(now clock.Time, length time.Duration) (isBreak bool) {
	h.longest = slices.DeleteFunc(h.longest, func(s silence) bool { return now.Sub(s.endedAt) > max(auditEvery, turnsKept*s.length) })
	isUsual := len(h.longest) == usualSilences && length <= h.longest[usualSilences-1].length*3/2
	couldHaveShown := h.watched > usualSilences*length || h.breaksAnEvenPace(length)
	h.watched += length
	isBreak = !isUsual && couldHaveShown && length > h.turn/2+h.turn*time.Duration(h.reached-h.reached/4)

	h.longest = append(h.longest, silence{length, now})
	slices.SortFunc(h.longest, func(a, b silence) int { return cmp.Compare(b.length, a.length) })
	h.longest, h.turns = h.longest[:min(len(h.longest), usualSilences)], min(h.turns+1, turnsKept)
	if isBreak {
		length /= time.Duration(h.reached + 1)
	}
	h.turn += (length - h.turn) / time.Duration(h.turns)
	return isBreak
}

// breaksAnEvenPace is for a node that has not been watched for long. One that pauses between scans can do so only once.
func (h *rhythm) breaksAnEvenPace(length time.Duration) bool {
	return len(h.longest) > 0 && h.watched > max(longestBurst, evenAfter*h.longest[0].length) && length > h.longest[0].length*3/2
}
