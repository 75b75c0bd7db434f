package prospect

import (
	"time"

	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/wire"
)

// A lag may be known from one signal, so it must be surelySlow times what a prompt sensor's can be.
const surelySlow = 2

// NotPrompt reports whether a miss shows that a sensor is not prompt for the round's queries.
func (r Round) NotPrompt(m *evidence.Miss) bool {
	return m.At >= r.Instant.At.Add(-recoveryTime) && (r.TooSlow(m.Lag) || m.Overdue > wire.SignalDue(r.LongestPromptLag()))
}

// TooSlow reports whether a lag surely is.
func (r Round) TooSlow(lag time.Duration) bool { return lag > surelySlow*r.LongestPromptLag() }

// LongestPromptLag follows the published rule.
func (r Round) LongestPromptLag() time.Duration { return max(0, longestPromptTrip(r.Deadline)/2) }

// Recent reports whether the view's sample began too lately for a recovery since then to count.
func (s *Setting) Recent() bool { return s.Instant.At.Sub(s.View.Began) < recoveryTime }
