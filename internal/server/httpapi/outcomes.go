package httpapi

import (
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk"
)

// After a batch of manyOutcomes or more, the next may gather for outcomeGap. A busy engine then has nobody to wake.
const manyOutcomes, outcomeGap = 16, 200 * time.Microsecond

// outcomes carries the engine's replies and fallbacks to the desk, in order.
//
// Every stream contends for the desk. An engine that called it directly lost its core at each wait, and on a busy server that was over half of its time.
type outcomes struct {
	adding  sync.Mutex
	waiting []outcome
	// carried says that a goroutine will come for those.
	carried bool

	// passing is held from taking a batch until the desk has all of it.
	passing sync.Mutex
	spare   []outcome
}

type outcome struct {
	ticket uint64
	reply  *api.Reply
	// A fallback ages from when it was made. That is Never for a reply.
	madeAt clock.Time
}

func (o *outcomes) add(to *desk.Desk, next outcome) {
	o.adding.Lock()
	o.waiting = append(o.waiting, next)
	carried := o.carried
	o.carried = true
	o.adding.Unlock()
	if !carried {
		go o.carry(to)
	}
}

func (o *outcomes) carry(to *desk.Desk) {
	for more := true; more; {
		if o.pass(to) >= manyOutcomes {
			time.Sleep(outcomeGap)
		}
		o.adding.Lock()
		more = len(o.waiting) > 0
		o.carried = more
		o.adding.Unlock()
	}
}

// pass returns once the desk has all that were added before it was called.
func (o *outcomes) pass(to *desk.Desk) (count int) {
	o.passing.Lock()
	defer o.passing.Unlock()
	o.adding.Lock()
	batch := o.waiting
	o.waiting = o.spare
	o.adding.Unlock()
	for _, next := range batch {
		if next.madeAt == clock.Never {
			to.Reply(clock.Now(), next.ticket, next.reply)
		} else {
			to.Fallback(next.madeAt, next.ticket, next.reply)
		}
	}
	clear(batch)
	o.spare = batch[:0]
	return len(batch)
}
