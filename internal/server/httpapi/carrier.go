package httpapi

import (
	"sync"
	"time"
)

// After a batch of manyCarried or more, the next may gather for carryGap. Whoever keeps adding then has nobody to wake.
const manyCarried, carryGap = 16, 200 * time.Microsecond

// carrier passes items to take, in order, for callers that must not wait. It has a goroutine only while it has items.
type carrier[T any] struct {
	take func(T)

	adding  sync.Mutex
	waiting []T
	// carried says that a goroutine will come for those.
	carried bool

	// passing is held until the whole of a batch has been taken.
	passing sync.Mutex
	spare   []T
}

func (c *carrier[T]) add(next T) {
	c.adding.Lock()
	c.waiting = append(c.waiting, next)
	carried := c.carried
	c.carried = true
	c.adding.Unlock()
	if !carried {
		go c.carry()
	}
}

// addIfBusy reports false, and adds nothing, if that would take a new goroutine.
func (c *carrier[T]) addIfBusy(next T) bool {
	c.adding.Lock()
	defer c.adding.Unlock()
	if c.carried {
		c.waiting = append(c.waiting, next)
	}
	return c.carried
}

func (c *carrier[T]) carry() {
	for more := true; more; {
		if c.pass() >= manyCarried {
			time.Sleep(carryGap)
		}
		c.adding.Lock()
		more = len(c.waiting) > 0
		c.carried = more
		c.adding.Unlock()
	}
}

// pass returns once all that were added before it was called have been taken.
func (c *carrier[T]) pass() (count int) {
	c.passing.Lock()
	defer c.passing.Unlock()
	c.adding.Lock()
	batch := c.waiting
	c.waiting = c.spare
	c.adding.Unlock()
	for _, next := range batch {
		c.take(next)
	}
	clear(batch)
	c.spare = batch[:0]
	return len(batch)
}
