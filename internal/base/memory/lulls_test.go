package memory

import (
	"testing"
	"time"
)

// collector is a heap of 300 MB that is collected as Go would.
type collector struct {
	heap
	lulls
	now             time.Duration
	percent         uint64
	forced, inCrowd int
}

func newCollector() *collector {
	return &collector{heap: heap{used: 300, live: 300, goal: 600}, percent: usualPercent}
}

func (c *collector) pass(d time.Duration, pending int, garbage uint64) {
	for end := c.now + d; c.now < end; {
		c.now, c.heap.allocated, c.used = c.now+50*time.Millisecond, c.heap.allocated+garbage, c.used+garbage
		if c.goal = c.live * (100 + c.percent) / 100; c.used >= c.goal {
			if c.used = c.live; pending > crowdPending {
				c.inCrowd++
			}
		}
		if percent, collect := c.look(c.now, pending, func() heap { return c.heap }); percent > 0 {
			c.percent = uint64(percent)
		} else if collect {
			c.used, c.forced = c.live, c.forced+1
		}
	}
}

func (c *collector) crowds(n int) {
	for range n {
		c.pass(3600*time.Millisecond, 10, 1)
		c.pass(400*time.Millisecond, 4000, 25)
	}
}

func TestGarbageIsCollectedBetweenCrowds(t *testing.T) {
	c := newCollector()
	if c.crowds(30); c.inCrowd > 1 || c.forced > 30 {
		t.Errorf("%d collections fell in crowds, and %d were forced", c.inCrowd, c.forced)
	}
}

func TestCollectionIsAsUsualOnceCrowdsEnd(t *testing.T) {
	for _, pending := range []int{0, 500, 4000} {
		c := newCollector()
		if c.crowds(3); c.percent == usualPercent {
			t.Fatal("crowds got no room")
		}
		c.pass(crowdMemory, pending, 1)
		forced := c.forced
		if c.pass(time.Minute, pending, 5); c.percent != usualPercent || c.forced > forced {
			t.Errorf("with %d queries in hand, the heap may grow by %d%%, and %d collections were forced", pending, c.percent, c.forced-forced)
		}
	}
}
