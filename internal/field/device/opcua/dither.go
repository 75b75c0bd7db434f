package opcua

import (
	"slices"
	"time"
)

const (
	movesKept = 16
	// Flicker that often hides between two reads seldom lasts for more than so many.
	flickerMoves = 2
	// Flicker that is slow enough to pause seldom moves its stamp in so many reads in a row.
	steadyMoves = 20
	// pacedLengths is the most lengths of step that a poller shows: two from the beat of its polls with the reads, and one for a hiccup.
	pacedLengths = 3
)

// moves is the latest moves of a source's stamp. They tell a value that dithers, under stamps for its changes, from one that is polled.
type moves struct {
	// steps are in periods. They leave out pauses, which any poller has when its device is away.
	steps [movesKept]float32
	// unbroken is how many of the count have come since the last pause.
	count, unbroken int
	// former is the value before the present one, and held counts the moves since. returnedAt is the count at which it last went straight back.
	former           any
	held, returnedAt int
}

func (m *moves) add(step, period time.Duration, afterPause bool, from, to any) {
	if m.unbroken++; afterPause {
		m.unbroken = 0
	} else {
		m.steps[m.count%movesKept], m.count = float32(step)/float32(period), m.count+1
	}
	if m.held++; from != to {
		if to == m.former && m.held <= flickerMoves {
			m.returnedAt = m.count
		}
		m.former, m.held = from, 0
	}
}

// dither reports whether the value has lately flickered, under stamps that keep no pace.
func (m *moves) dither() bool {
	if m.returnedAt == 0 || m.count-m.returnedAt > 2*movesKept {
		return false
	}
	lengths, longest := 0, float32(0)
	for _, step := range slices.Sorted(slices.Values(m.steps[:])) {
		if step > longest {
			lengths, longest = lengths+1, step+0.15
		}
	}
	return lengths > pacedLengths
}
