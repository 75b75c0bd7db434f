package query

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// cache holds questions and selections in one least-recently-used order, within a budget of bytes.
// Using a question uses its selection just after. So a selection outlives the questions that point to it,
// and no memory is held that is not counted.
type cache struct {
	mu            sync.Mutex
	entries       *simplelru.LRU[cacheKey, *entry]
	bytes, budget int
}

type cacheKey struct {
	text             string
	skip, isSelector bool
}

// entry is either a question, with the entry of its selection as base, or a selector's outcome.
type entry struct {
	key   cacheKey
	bytes int

	question *Question
	base     *entry

	selection *selection
	err       error
}

func (e *entry) weight() int {
	const overhead = 512
	return overhead + len(e.key.text) + e.bytes
}

func newCache(budget int) *cache {
	c := &cache{budget: budget}
	// NewLRU fails only for a size below 1.
	c.entries, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, e *entry) { c.bytes -= e.weight() })
	return c
}

func (c *cache) get(key cacheKey) *entry {
	c.mu.Lock()
	defer c.mu.Unlock()
	e, ok := c.entries.Get(key)
	if ok && e.base != nil {
		c.entries.Get(e.base.key)
	}
	return e
}

// add returns the entry that is kept under e's key, which is an earlier one if there was a race.
// One that could never fit is not kept, since it would push out all the others on its way through.
func (c *cache) add(e *entry) *entry {
	if e.weight() > c.budget || e.base != nil && e.weight()+e.base.weight() > c.budget {
		return e
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	kept := c.keep(e)
	if e.base != nil {
		c.keep(e.base)
	}
	for c.bytes > c.budget {
		c.entries.RemoveOldest()
	}
	return kept
}

func (c *cache) keep(e *entry) *entry {
	if earlier, present := c.entries.Get(e.key); present {
		return earlier
	}
	c.entries.Add(e.key, e)
	c.bytes += e.weight()
	return e
}
