package query

import (
	"time"

	"golang.org/x/sync/singleflight"

	"halden.example/bracket/internal/inventory"
)

// Catalog resolves queries against one inventory, and remembers recent ones. It is safe for concurrent use.
type Catalog struct {
	inventory *inventory.Inventory
	cache     *cache
	selecting singleflight.Group
}

// NewCatalog starts with nothing remembered.
func NewCatalog(v *inventory.Inventory) *Catalog {
	const baseBytes, bytesPerSensor = 32 << 20, 64
	return &Catalog{inventory: v, cache: newCache(baseBytes + bytesPerSensor*len(v.Sensors))}
}

// Inventory returns the inventory that the sets' members index.
func (c *Catalog) Inventory() *inventory.Inventory { return c.inventory }

// Remembers reports whether Resolve has this query's result at hand.
func (c *Catalog) Remembers(text string, skipOutOfService bool) bool {
	return c.cache.get(cacheKey{text: text, skip: skipOutOfService}) != nil
}

// Resolve parses a query and finds its sensors. Errors are *api.Error.
func (c *Catalog) Resolve(text string, skipOutOfService bool) (*Question, error) {
	if len(text) > maxTextBytes {
		return nil, mistake(CodeMalformed, "malformed query: it is %d bytes long; the most is %d", len(text), maxTextBytes)
	}
	key := cacheKey{text: text, skip: skipOutOfService}
	if e := c.cache.get(key); e != nil {
		return e.question, nil
	}
	st, err := parse(text)
	if err != nil {
		return nil, err
	}
	s, err := bind(c.inventory, st, skipOutOfService)
	if err != nil {
		return nil, err
	}
	base := c.selected(s)
	if base.err != nil {
		return nil, base.err
	}
	q := base.selection.question(st)
	const bytesPerLimit = 16
	c.cache.add(&entry{key: key, question: q, base: base, bytes: len(q.Key) + bytesPerLimit*len(q.Limits)})
	return q, nil
}

// selected remembers failures too: a pattern that matches nothing takes as long to run as one that matches.
func (c *Catalog) selected(s *selector) *entry {
	key := cacheKey{text: s.key(s.skip), isSelector: true}
	shared, _, _ := c.selecting.Do(key.text, func() (any, error) {
		e := c.cache.get(key)
		if e == nil {
			e = &entry{key: key}
			if e.selection, e.err = s.selection(); e.err == nil {
				e.bytes = e.selection.bytes()
			}
			c.cache.add(e)
		}
		return e, nil
	})
	return shared.(*entry)
}

// LongestPeriod is how long it takes for all of a question's sensors to take a new sample.
func (c *Catalog) LongestPeriod(q *Question) (longest time.Duration) {
	sensors := c.Inventory().Sensors
	for _, set := range q.Sets {
		for _, sensor := range set.Members {
			longest = max(longest, sensors[sensor].Period)
		}
	}
	return longest
}
