package gateway

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A server's network carries only so many packets a second, however small. Once they queue there, so do the beats and the
// replies, and every timeout adds more. So the waiting is done at the two ends of each link, where messages can be joined.
const (
	// All links together may carry one message in each messageTime, and messageBurst of that at once.
	messageTime, messageBurst = 100 * time.Microsecond, 60 * time.Millisecond
	// Commands and reports mostly share their messages even with no gap.
	entryTime = messageTime / 4
	// The gap changes in steps, since each change is sent. A probe is repeated if it takes much over longestGap each way.
	gapStep, longestGap = 4 * time.Millisecond, 160 * time.Millisecond
	// crowdMemory outlasts a gap in each direction.
	crowdMemory = 2 * longestGap
)

// crowd is the load on the links. It counts commands and reports as well as messages, since a gap makes only the messages
// fewer. A count of those alone would lift the gap while it was still needed, and would come too late to stop a queue.
type crowd struct {
	load clock.Pace
	// links have been busy since the given time, and linksBefore were in the crowdMemory before that.
	links, linksBefore int
	since              clock.Time
}

func (c *crowd) count(now clock.Time, l *link, entries int) {
	c.load.Spend(now, messageTime+time.Duration(entries)*entryTime, messageBurst)
	c.load = min(c.load, clock.Pace(now.Add(crowdMemory)))
	if now >= c.since.Add(crowdMemory) {
		c.links, c.linksBefore, c.since = 0, c.links, now
	}
	if l.used && l.busyAt < c.since {
		c.links, l.busyAt = c.links+1, now
	}
}

// tellQueue has a process on a narrow link take turns, which any gap does. One on a full link also rations its messages.
func (g *Gateway) tellQueue(now clock.Time, l *link, d *wire.Down) {
	if g.store == nil {
		return
	}
	if d.Queue, d.Full = g.store.LinkQueue(now, l.process); d.Queue > 0 {
		d.Gap = max(d.Gap, gapStep)
	}
}

// Gap is the least time between two messages in one direction of a link. It is zero unless there is a backlog,
// and at most what gives every busy link its turn each way.
func (g *Gateway) Gap(now clock.Time) time.Duration {
	turns := 2 * time.Duration(max(g.crowd.links, g.crowd.linksBefore)) * messageTime
	return min(g.crowd.load.Wait(now), turns, longestGap).Truncate(gapStep)
}
