package query

import (
	"errors"
	"iter"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/base/contain"
	"halden.example/bracket/internal/model/inventory"
)

// Catalog resolves queries against one version of a site, or one slice of that, and remembers recent ones. It is safe for concurrent use.
// Names and values are always judged by the whole site, so a slice's catalog finds exactly its part of each question.
type Catalog struct {
	// Version is the inventory's, for replies to give. Set it before the catalog is used.
	Version uint64

	site *inventory.Site
	// slices is nil unless this is the catalog of the whole of a split site. The rest is then as for partition 0.
	slices        []*Catalog
	partition     uint64
	inventory     *inventory.Inventory
	sensorColumns *sensorColumns
	cache         *cache
	// lasting holds a slice's selections for as long as edits leave the slice alone. It is nil unless the site is split.
	lasting *cache
}

// NewCatalog is that of a site with one partition.
func NewCatalog(v *inventory.Inventory) *Catalog { return NewSiteCatalog(inventory.SiteOf(v), 0, nil) }

// NewSiteCatalog takes time in proportion to the size of the slices that the site
// does not share with that of last, which may be nil.
func NewSiteCatalog(site *inventory.Site, version uint64, last *Catalog) *Catalog {
	const baseBytes, bytesPerSensor = 32 << 20, 64
	all := make([]*Catalog, len(site.Slices()))
	for partition, v := range site.Slices() {
		c := &Catalog{Version: version, site: site, partition: uint64(partition), inventory: v}
		budget := baseBytes/min(len(all), 4) + bytesPerSensor*v.Len()
		if last != nil && site.Shares(last.site, c.partition) {
			c.sensorColumns, c.lasting = last.Slice(c.partition).sensorColumns, last.Slice(c.partition).lasting
		} else if c.sensorColumns = newSensorColumns(v); site.IsSplit() {
			c.lasting = newCache(budget)
		}
		c.cache, all[partition] = newCache(budget), c
	}
	if !site.IsSplit() {
		return all[0]
	}
	whole := *all[0]
	whole.slices, whole.cache = all, newCache(baseBytes+bytesPerSensor*site.Size()) // Most of this is shared with the slices.
	return &whole
}

// For returns c, which may be nil, if it is the catalog of that site. Otherwise it makes one with no version.
func (c *Catalog) For(site *inventory.Site) *Catalog {
	if c != nil && c.site == site {
		return c
	}
	return NewSiteCatalog(site, 0, c)
}

// Site returns all the slices, even from the catalog of one.
func (c *Catalog) Site() *inventory.Site { return c.site }

// Slice returns the catalog that a partition's node runs. Call it on that of the whole site, with a partition that the site has.
func (c *Catalog) Slice(partition uint64) *Catalog {
	if c.slices == nil && partition == c.partition {
		return c
	}
	return c.slices[partition]
}

func (c *Catalog) isWhole() bool { return c.slices != nil || !c.site.IsSplit() }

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

// Resolve parses a query and finds its sensors. Mistakes are *api.Error.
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

func (c *Catalog) resolve(text string, skipOutOfService bool, pause Pause) (_ *Question, err error) {
	defer contain.Panic("resolving the query", &err)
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
	c.cache.add(&entry{key: cacheKey{text: text, skip: skipOutOfService}, question: q, base: base, bytes: q.Size.OwnBytes})
	return q, nil
}

// bytes estimates the memory that a question holds beyond its selection.
func (q *Question) bytes() int {
	const perLimit, perPart = 16, 320
	total := len(q.Key) + perLimit*len(q.Limits) + q.bytesOfNumbers()
	for _, ends := range q.limitEnds {
		total += perLimit * (len(ends.Lows) + len(ends.Highs))
	}
	for _, part := range q.Parts {
		total += perPart + part.Question.bytes()
	}
	return total
}

// question also returns the entry of its selection.
func (c *Catalog) question(st *statement, skipOutOfService bool, pause Pause) (q *Question, base *entry, err error) {
	selectors, unit, err := c.bindAll(st, skipOutOfService)
	if err != nil {
		return nil, nil, err
	}
	var sums []*selection
	for _, s := range selectors {
		if base = c.selected(s.key(s.skip), pause, func(m *meter) (*selection, error) { return c.selection(s, m) }); base.err != nil {
			return nil, nil, base.err
		}
		// One slice cannot tell whether another has the sensors of a sum that it lacks.
		if len(base.selection.sets) == 0 && (c.isWhole() || !st.isCombination()) {
			return nil, nil, s.noMatch(base.selection)
		}
		sums = append(sums, base.selection)
	}
	if st.isCombination() {
		operands := slices.Clone(st.operands)
		for i := 0; i < len(operands) && st.isScaled(); i++ {
			operands[i].factor = 1 // Constants that add up to zero do not cancel a sensor's own numbers.
		}
		base = c.selected(combinationKey(operands, sums), pause, func(m *meter) (*selection, error) { return c.combination(operands, sums, m) })
		if base.err != nil {
			return nil, nil, base.err
		}
		if len(base.selection.sets) == 0 {
			return nil, nil, mistake(CodeNoMatch, "the sums cancel out, so no sensor is left")
		}
	}
	if q, err = c.questionOf(base.selection, sums, st, unit, &meter{pause: pause}); err == nil {
		q.Respelt, err = st.respells(c.site, &meter{pause: pause})
	}
	return q, base, err
}

// bindAll looks up the names in each operand, and the unit of the result. It reads no sensor.
func (c *Catalog) bindAll(st *statement, skipOutOfService bool) (selectors []*selector, unit string, err error) {
	if err := c.refuseArithmetic(st); err != nil {
		return nil, "", err
	}
	var units []string
	for i := range st.operands {
		s, err := bind(c.site, &st.operands[i], st.by, skipOutOfService)
		if err != nil {
			return nil, "", err
		}
		selectors, units = append(selectors, s), append(units, c.site.UnitOf(s.quantity))
	}
	if unit = units[0]; st.isCombination() {
		unit, err = combinedUnit(st.operands, units)
	}
	if st.operands[0].aggregate == Count {
		unit = CountUnit
	} else if st.isScaled() {
		unit = ""
	}
	return selectors, unit, err
}

// questionOf also takes each operand's own selection, in sums.
func (c *Catalog) questionOf(sel *selection, sums []*selection, st *statement, unit string, m *meter) (_ *Question, err error) {
	q := sel.question(&st.operands[0], st.decision.constant(), unit)
	q.InventoryVersion, q.site, q.inventory = c.Version, c.site, c.inventory
	if q.describeNumbers(st); c.slices != nil {
		err = c.joinParts(q, sel, sums, st, unit, m)
	}
	if err == nil {
		err = c.findGroupLimits(q, st, m)
	}
	if err == nil && c.slices == nil {
		err = c.applyNumbers(q, st, sums, m)
	}
	if err != nil {
		return nil, err
	}
	if q.Periodic = c.allPeriodic(q); q.Aggregate.Ranks() {
		q.findRankLimits(sel)
	}
	q.limitGroups(st)
	if q.Size = (Size{SelectionBytes: sel.bytes(), OwnBytes: q.bytes()}); c.isWhole() {
		steps := m.spent
		for _, sum := range sums {
			steps += sum.steps
		}
		q.Size.Work = time.Duration(steps) * stepCost
	}
	return q, nil
}

func (c *Catalog) selection(s *selector, m *meter) (*selection, error) {
	if err := s.prepare(m); err != nil {
		return nil, err
	}
	if c.slices != nil {
		return c.joinedSelection(s, m)
	}
	if own := s.in(c.partition, c.inventory); own != nil {
		return c.lasting.remember(s.prepared, func() (*selection, error) { return own.selection(c.sensorColumns, m) })
	}
	return &selection{key: s.key(false), grouped: s.by != nil}, nil
}

func (c *Catalog) combination(operands []operand, sums []*selection, m *meter) (*selection, error) {
	if c.slices != nil {
		return c.joinedCombination(operands, sums, m)
	}
	return combine(c.sensorColumns, operands, sums, m)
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

// SampledEvery yields the question's sensors that have at least that period.
func (q *Question) SampledEvery(period time.Duration) iter.Seq[inventory.Sensor] {
	return func(yield func(inventory.Sensor) bool) {
		for _, part := range q.Parts {
			for row := range part.Question.SampledEvery(period) {
				if !yield(row) {
					return
				}
			}
		}
		for _, set := range q.Sets {
			for _, sensor := range set.Members {
				if q.inventory.Numbers(sensor).Period >= period && !yield(q.inventory.At(sensor)) {
					return
				}
			}
		}
	}
}

// TimeToSample is how long it takes until all of the question's sensors take a new sample.
func (q *Question) TimeToSample() (longest time.Duration) {
	for _, part := range q.Parts {
		longest = max(longest, part.Question.TimeToSample())
	}
	for _, set := range q.Sets {
		for _, sensor := range set.Members {
			longest = max(longest, q.inventory.Numbers(sensor).Period)
		}
	}
	return longest
}
