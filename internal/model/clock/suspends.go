package clock

import (
	"sync"
	"sync/atomic"
	"time"
)

// leastJump is well above the gap between Go's two readings in one time.Now.
const leastJump = 50 * time.Microsecond

var suspends = newSuspendCounter(suspendedSinceBoot)

// suspendCounter adds up the time that the machine has been suspended. Asking the kernel takes system calls,
// so it asks only when the wall clock has jumped against the monotonic one, as it does in every suspend.
type suspendCounter struct {
	ask    func() time.Duration
	before time.Duration

	asking        sync.Mutex
	wallLead, sum atomic.Int64
}

func newSuspendCounter(ask func() time.Duration) *suspendCounter {
	return &suspendCounter{ask: ask, before: ask()}
}

// total never falls. It is given how far the wall clock has gained on the monotonic one.
func (c *suspendCounter) total(wallLead time.Duration) time.Duration {
	if (wallLead - time.Duration(c.wallLead.Load())).Abs() > leastJump {
		c.asking.Lock()
		c.sum.Store(max(c.sum.Load(), int64(c.ask()-c.before)))
		c.wallLead.Store(int64(wallLead))
		c.asking.Unlock()
	}
	return time.Duration(c.sum.Load())
}
