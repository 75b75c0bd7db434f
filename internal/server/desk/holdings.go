package desk

import (
	"sync"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/share"
)

const (
	// bytesPerMemory is a unit of the limiter's memory. Anything up to fewBytes counts as part of its query.
	bytesPerMemory, fewBytes = 8 << 10, 32 << 10
	// bytesPerGroup is what the engine keeps while it works on a question.
	bytesPerGroup = 1 << 10
)

// holdings is the large questions and selections that queries have in hand. Each is charged once, to the caller that brought it, for as long as any query has it.
type holdings struct {
	mutex sync.Mutex
	all   map[any]*holding
}

type holding struct {
	of      any
	queries int
	work    share.Work
}

// hold reports false if the query's caller has no room for that many bytes more.
func (d *Desk) hold(now clock.Time, q *Query, of any, bytes int) bool {
	if bytes <= fewBytes {
		return true
	}
	d.holdings.mutex.Lock()
	defer d.holdings.mutex.Unlock()
	h := d.holdings.all[of]
	if h == nil {
		h = &holding{of: of, work: share.Work{Caller: q.work.Caller, Memory: min(bytes/bytesPerMemory, mostMemory)}}
		if !d.reserve(now, q, &h.work) {
			return false
		}
		d.holdings.all[of] = h
	}
	h.queries++
	q.holdings = append(q.holdings, h)
	return true
}

func (d *Desk) letGo(h *holding) {
	d.holdings.mutex.Lock()
	defer d.holdings.mutex.Unlock()
	if h.queries--; h.queries == 0 {
		delete(d.holdings.all, h.of)
		d.limiter.Release(&h.work)
	}
}
