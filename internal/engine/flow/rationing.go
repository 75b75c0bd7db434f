package flow

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// roughness tells an uneven link from a queue. Two messages that follow each other through a queue wait about as long, unless it is growing or short.
// The zero roughness is a queue's.
type roughness struct {
	last time.Duration
	// drops is the share of recent messages that waited far less than the one before. An uneven link has about a sixth.
	drops  float64
	uneven bool
}

func (r *roughness) note(wait time.Duration) {
	r.drops -= r.drops / jitterMemory
	if r.last-wait > max(wait, LongQueue/2) {
		r.drops += 1.0 / jitterMemory
	}
	r.last, r.uneven = wait, r.drops > 0.1 || r.uneven && r.drops > 0.02
}

// TakesTurns reports whether a process should wait for the answer to each message.
func (c *Control) TakesTurns(now clock.Time, g *Gauge) bool {
	return c.IsNarrow(now, g) && (g.hasTurns(now) || c.all.hasTurns(now) || g.IsRationed(now))
}

// Rations reports whether a process should cut its messages to keep the queue short. On an uneven link that would only leave stations out.
// Its own messages may be too far apart to tell, and those of all may have come by different links, so both must seem uneven.
func (c *Control) Rations(now clock.Time, g *Gauge) bool {
	return c.IsFull(now, g) && (!g.rough.uneven || !c.all.rough.uneven)
}
