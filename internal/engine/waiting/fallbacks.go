package waiting

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Fallbacks spaces out the refusals that let a server reply from the evidence if its engine is held up past the deadline.
// The zero value has the first made as soon as there is news.
type Fallbacks struct {
	// outdated says that the round has changed since the last was made.
	outdated bool
	// If they are spaced, the next is not made before next.
	spaced bool
	next   clock.Time
}

// Due notes whether the round has just changed, and reports whether a new fallback should be made.
func (f *Fallbacks) Due(now clock.Time, changed bool) bool {
	f.outdated = f.outdated || changed
	return f.outdated && (!f.spaced || now >= f.next)
}

// Made has the next wait for half the time that is left, so that a query has few and the last is recent. One that is dear waits for at least gap.
func (f *Fallbacks) Made(now, replyBy clock.Time, gap time.Duration) {
	f.MadeFor(now, max(replyBy.Sub(now)/2, gap))
}

// MadeFor has the next wait for just that gap.
func (f *Fallbacks) MadeFor(now clock.Time, gap time.Duration) {
	*f = Fallbacks{spaced: true, next: now.Add(gap)}
}

// Hurry lets the next be made at once.
func (f *Fallbacks) Hurry() { f.spaced = false }

// End is for a query whose last fallback has been made.
func (f *Fallbacks) End() { f.spaced, f.next = true, clock.Never }
