package gateway

import (
	"time"

	"halden.example/bracket/internal/clock"
)

// A server's network carries only so many packets a second, however small. Once they queue there, so do the beats and the
// replies, and every timeout adds more. So the waiting is done at the two ends of each link, where messages can be joined.
const (
	// Each message, either way, takes messageTime. A backlog of more than messageBurst becomes the gap.
	messageTime, messageBurst = 100 * time.Microsecond, 50 * time.Millisecond
	// The gap changes in steps, since each change is sent. A probe is repeated if it takes much over longestGap.
	gapStep, longestGap = 4 * time.Millisecond, 200 * time.Millisecond
)

// Gap is the least time between two messages in one direction of a link. It grows while all links together
// carry more than one message in each messageTime, and shrinks while they carry less.
func (g *Gateway) Gap(now clock.Time) time.Duration {
	return max(0, g.clearAt.Sub(now)).Truncate(gapStep)
}

func (g *Gateway) countMessage(now clock.Time) {
	g.clearAt = min(max(g.clearAt, now.Add(-messageBurst)).Add(messageTime), now.Add(longestGap))
}
