package gateway

import (
	"math/bits"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A deadline counts for briefMemory after it was seen, or for longMemory once it has recurred over habitSpan.
	// A caller that retries with a shortened deadline, and not with spent_ms, must not set the pace for long.
	briefMemory, longMemory, habitSpan = time.Second, 15 * time.Second, 8 * time.Second
	// A deadline under leastHabit is what a held-up server has left of a longer one. That says nothing of what callers will ask.
	leastHabit = 160 * time.Millisecond
	// There are two classes of deadline to each doubling from 16 ms. The last takes all the longest.
	deadlineClasses = 14
)

// deadlines is those of the questions that have needed a sample group's vouches. A short one makes its station
// vouch without waiting for slower sensors, and so pay for a second vouch.
type deadlines struct {
	// seen has a bit for each class that is in use.
	seen    uint16
	classes [deadlineClasses]struct {
		deadline    time.Duration
		first, last clock.Time
	}
}

func classOf(deadline time.Duration) int {
	ms := uint64(max(16, deadline/time.Millisecond))
	doublings := bits.Len64(ms) - 5
	return min(2*doublings+int(ms>>(doublings+3)&1), deadlineClasses-1)
}

func (d *deadlines) note(now clock.Time, deadline time.Duration) {
	class := classOf(deadline)
	c := &d.classes[class]
	if d.seen&(1<<class) == 0 || now.Sub(c.last) > longMemory {
		c.first = now
	}
	c.deadline, c.last, d.seen = deadline, now, d.seen|1<<class
}

// shortest is the shortest deadline that vouches should be in time for. If none counts any more, it is the
// latest of all, and it is zero if there has been none.
func (d *deadlines) shortest(now clock.Time) (latest time.Duration) {
	latestAt := -clock.Never
	for seen := d.seen; seen != 0; seen &= seen - 1 {
		c := &d.classes[bits.TrailingZeros16(seen)]
		if idle := now.Sub(c.last); idle < briefMemory || idle < longMemory && c.deadline >= leastHabit && c.last.Sub(c.first) > habitSpan {
			return c.deadline
		}
		if c.last > latestAt {
			latest, latestAt = c.deadline, c.last
		}
	}
	return latest
}
