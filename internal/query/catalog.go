package query

import (
	"errors"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
)

// Catalog resolves queries against one inventory, and remembers recent ones. It is safe for concurrent use.
type Catalog struct {
	// Version is the inventory's, for replies to give. Set it before the catalog is used.
	Version uint64

	inventory     *inventory.Inventory
	sensorColumns *sensorColumns
	cache         *cache
}

// NewCatalog starts with nothing remembered. It takes time in proportion to the inventory's size.
func NewCatalog(v *inventory.Inventory) *Catalog {
	const baseBytes, bytesPerSensor = 32 << 20, 64
	return &Catalog{inventory: v, sensorColumns: newSensorColumns(v.Sensors), cache: newCache(baseBytes + bytesPerSensor*len(v.Sensors))}
}

// Inventory returns the inventory that the sets' members index.
func (c *Catalog) Inventory() *inventory.Inventory { return c.inventory }

// Remembers reports whether Resolve has this query's result at hand.
func (c *Catalog) Remembers(text string, skipOutOfService bool) bool {
	return c.Remembered(text, skipOutOfService) != nil
}

// Remembered returns the result of Resolve if that is at hand, and otherwise nil.
func (c *Catalog) Remembered(text string, skipOutOfService bool) *Question {
	if e := c.cache.get(cacheKey{text: text, skip: skipOutOfService}); e != nil {
		return e.question
	}
	return nil
}

// Resolve parses a query and finds its sensors. Errors are *api.Error.
func (c *Catalog) Resolve(text string, skipOutOfService bool) (*Question, error) {
	return c.resolve(text, skipOutOfService, neverPause)
}

// Quickly is Resolve for a caller that cannot wait. It returns nil if the query is mistaken, or would take a while.
func (c *Catalog) Quickly(text string, skipOutOfService bool) *Question {
	q, _ := c.Within(text, skipOutOfService, new(time.Duration))
	return q
}

// Within is Resolve, but takes the work off the time that is left, and gives ErrLengthy if that runs out.
func (c *Catalog) Within(text string, skipOutOfService bool, left *time.Duration) (*Question, error) {
	return c.resolve(text, skipOutOfService, func(cost time.Duration) error {
		if *left -= cost; *left < 0 {
			return ErrLengthy
		}
		return nil
	})
}

// ErrLengthy says nothing against the query.
var ErrLengthy = errors.New("the selector would take a while")

func neverPause(time.Duration) error { return nil }

func (c *Catalog) resolve(text string, skipOutOfService bool, pause Pause) (*Question, error) {
	if len(text) > maxTextBytes {
		return nil, mistake(CodeMalformed, "malformed query: it is %d bytes long; the most is %d", len(text), maxTextBytes)
	}
	if q := c.Remembered(text, skipOutOfService); q != nil {
		return q, nil
	}
	st, err := parse(text)
	if err != nil {
		return nil, err
	}
	q, base, err := c.question(st, skipOutOfService, pause)
	if err != nil {
		return nil, err
	}
	q.InventoryVersion, q.inventory = c.Version, c.inventory
	const bytesPerLimit = 16
	c.cache.add(&entry{key: cacheKey{text: text, skip: skipOutOfService}, question: q, base: base, bytes: len(q.Key) + bytesPerLimit*len(q.Limits)})
	return q, nil
}

// question also returns the entry of its selection.
func (c *Catalog) question(st *statement, skipOutOfService bool, pause Pause) (q *Question, base *entry, err error) {
	var parts []*selection
	for i := range st.operands {
		s, err := bind(c.inventory, &st.operands[i], st.by, skipOutOfService)
		if err != nil {
			return nil, nil, err
		}
		if base = c.selected(s.key(s.skip), pause, func(m *meter) (*selection, error) { return s.selection(c.sensorColumns, m) }); base.err != nil {
			return nil, nil, base.err
		}
		parts = append(parts, base.selection)
	}
	if !st.isCombination() {
		if q = base.selection.question(&st.operands[0], st.decision); q.Under != nil {
			err = c.sensorColumns.countOutside(q, &meter{pause: pause})
		}
		return q, base, err
	}
	base = c.selected(combinationKey(st.operands, parts), pause, func(m *meter) (*selection, error) { return combine(c.sensorColumns, st.operands, parts, m) })
	if base.err != nil {
		return nil, nil, base.err
	}
	q = base.selection.question(&st.operands[0], st.decision)
	q.Unit, err = combinedUnit(st.operands, parts)
	return q, base, err
}

var errFoundMeanwhile = errors.New("another query has found these sensors")

// selected remembers failures too: a pattern that matches nothing takes as long to run as one that matches.
// Queries with the same new selector each work on it until one is done, so that none depends on another's deadline.
func (c *Catalog) selected(text string, pause Pause, find func(*meter) (*selection, error)) *entry {
	key := cacheKey{text: text, isSelector: true}
	found := c.cache.get(key)
	if found != nil {
		return found
	}
	var stopped error
	e := &entry{key: key}
	e.selection, e.err = find(&meter{pause: func(cost time.Duration) error {
		stopped = pause(cost)
		if found = c.cache.get(key); found != nil {
			return errFoundMeanwhile
		}
		return stopped
	}})
	if found != nil {
		return found
	}
	// Where a pattern is malformed depends on the rest of the text.
	if bad, ok := errors.AsType[*api.Error](e.err); stopped != nil || ok && bad.Code == CodeMalformed {
		return e
	}
	if e.err == nil {
		e.bytes = e.selection.bytes()
	}
	return c.cache.add(e)
}

// TimeToSample is how long it takes until all of the question's sensors take a new sample.
func (q *Question) TimeToSample() (longest time.Duration) {
	sensors := q.inventory.Sensors
	for _, set := range q.Sets {
		for _, sensor := range set.Members {
			longest = max(longest, sensors[sensor].Period)
		}
	}
	return longest
}
