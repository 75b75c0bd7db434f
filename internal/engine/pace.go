package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// selfRest keeps one lane, or one round, from using more than a small part of an allowance.
	selfRest = 16
	// loadMemory is the time over which the engine's load is averaged.
	loadMemory = 100 * time.Millisecond
)

func scaled(d time.Duration, factor float64) time.Duration { return time.Duration(float64(d) * factor) }

// load is how hard the engine's goroutine has lately worked. It stays at nothing in virtual time.
type load struct {
	// busy is the share of the time, and stint the gap between the two steps that a random moment falls between.
	busy  float64
	stint time.Duration
	// behind says that inputs are waiting.
	behind bool
}

// strain is near zero until the engine is nearly full, and then rises to one.
func (l *load) strain() float64 { return l.busy * l.busy * l.busy }

// Worked says how long the caller has rested and worked since the last call, and whether inputs are still waiting.
func (e *Engine) Worked(idle, busy time.Duration, behind bool) {
	e.load.behind = behind
	for _, a := range e.kinds() {
		a.freeAt = max(-clock.Never, a.freeAt.Add(-scaled(idle, idleWorth*a.rest)))
	}
	if span := idle + busy; span > 0 {
		weight, share := float64(span)/float64(span+loadMemory), float64(busy)/float64(span)
		e.load.busy += weight * (share - e.load.busy)
		e.load.stint += scaled(span-e.load.stint, weight)
	}
}

// restAfter is how long a lane, or a round of it, should pause after some work. The busier the engine, the longer
// the pause, so that more queries share each round well before any has to be refused.
func (e *Engine) restAfter(l *lane, work time.Duration) time.Duration {
	longest := min(l.deadline/12, longestYield)
	return min(selfRest*work+scaled(longest, e.load.strain()), longest)
}

// replyDelay is what long steps and a congested network add to a reply that is left for the next step.
func (e *Engine) replyDelay() time.Duration { return e.load.stint + e.pacer.LikelyDelay() }

// lastChance reports whether a reply must be made in this step, or give way to its server's refusal from the limits.
func (e *Engine) lastChance(now, replyBy clock.Time, l *lane) bool {
	return now.Add(min(e.replyDelay(), l.deadline/5)) >= replyBy
}
