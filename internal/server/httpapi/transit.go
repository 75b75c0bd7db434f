package httpapi

import (
	"time"

	"halden.example/bracket/internal/clock"
)

// transitMemory is short, because a client's clock can drift, or stop while its machine sleeps.
const transitMemory = 500 * time.Millisecond

// transit finds how much longer than the quickest of late a request took to be read, from the client's own clock.
// That time, lost to a retransmission, a stall or a backlog, has come out of the deadline.
type transit struct {
	// The least differences between the two clocks, in the present span of transitMemory and in the one before.
	least, leastBefore time.Duration
	spanEnds           clock.Time
}

// delay is zero for a client that gives no clock, and so sends zero.
func (t *transit) delay(sentUs int64, now clock.Time) time.Duration {
	if sentUs == 0 {
		return 0
	}
	difference := time.Duration(now) - time.Duration(sentUs)*time.Microsecond
	if now >= t.spanEnds {
		if t.spanEnds == 0 || now.Sub(t.spanEnds) > transitMemory {
			t.least = difference
		}
		t.least, t.leastBefore, t.spanEnds = difference, t.least, now.Add(transitMemory)
	}
	t.least = min(t.least, difference)
	return difference - min(t.least, t.leastBefore)
}
