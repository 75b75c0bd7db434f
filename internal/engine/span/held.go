package span

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/model/clock"
)

// A query for which the Queue has no room stays in its lane, where another caller's round may take it along. It also joins a flow.
// Only the front of each flow is looked at, so a tick takes no longer for all that a flood has waiting.

// flow is the held queries of one caller with about one deadline, oldest first. Some may have left their lanes since.
type flow struct {
	flowKey
	queries []*Query
}

type flowKey struct {
	// octave is that of the deadline.
	octave int
	caller deal.Caller
}

// Holding reports whether some queries wait for room.
func (c *Coordinator) Holding() bool { return len(c.flows) > 0 }

func (c *Coordinator) hold(l *lane, q *Query) {
	key := flowKey{bits.Len(uint(q.Request.DeadlineMs)), q.Caller}
	f := c.flowOf[key]
	if f == nil {
		f = &flow{flowKey: key}
		at, _ := slices.BinarySearchFunc(c.flows, key.octave+1, func(f *flow, octave int) int { return cmp.Compare(f.octave, octave) })
		c.flows, c.flowOf[key] = slices.Insert(c.flows, at, f), f
	}
	f.queries, q.heldIn = append(f.queries, q), l
}

// offer opens a lane if nothing is held and some waiter's caller has room. Otherwise its waiters must take their turns.
func (c *Coordinator) offer(now clock.Time, l *lane, transit time.Duration) {
	for _, q := range l.waiters {
		if !c.Holding() {
			if has, takes := c.queue.room(now, q.Caller, l, transit); has && !q.tooLate(now, takes) {
				c.openLane(now, l, q)
				return
			}
		}
		if q.heldIn == nil {
			c.hold(l, q)
		}
	}
}

// release opens what there is room for, with short deadlines first, and refuses what has waited too long.
// Each flow's oldest go first. The evidence about their instants has come meanwhile, so the longer the queue, the less work each round takes.
func (c *Coordinator) release(now clock.Time, transit time.Duration) {
	c.flows = slices.DeleteFunc(c.flows, func(f *flow) bool {
		for len(f.queries) > 0 && c.dispose(now, f, transit) {
			f.queries[0], f.queries = nil, f.queries[1:]
		}
		if len(f.queries) == 0 {
			delete(c.flowOf, f.flowKey)
		}
		return len(f.queries) == 0
	})
}

// dispose reports whether a flow's first query is no longer held.
// One that runs short gives way if most behind it do not. So a flood's rounds open in good time, and a crowd is worked off to its end.
func (c *Coordinator) dispose(now clock.Time, f *flow, transit time.Duration) bool {
	q, l := f.queries[0], f.queries[0].heldIn
	if l == nil {
		return true
	}
	switch has, takes := c.queue.room(now, q.Caller, l, transit); {
	case q.Catalog != c.site.Catalog || !c.site.InTouch:
		c.openLane(now, l, q) // That sends it back, or gives it up.
	case q.tooLate(now, takes):
		c.shed(now, l, func(w *Query) bool { return w.tooLate(now, takes) })
	case has:
		c.openLane(now, l, q)
	case q.runsShort(now) && !f.queries[len(f.queries)/2].runsShort(now):
		c.shed(now, l, func(w *Query) bool { return w.Caller == q.Caller && w.runsShort(now) })
	}
	return q.heldIn == nil
}

func (q *Query) runsShort(now clock.Time) bool { return q.ReplyBy.Sub(now) < q.deadline()/2 }

// tooLate holds if a round that takes so long could not be read in time. A query that has lost no time is tried all the same,
// since a question that is too dear for its deadline stays so until some round has told of its demand.
func (q *Query) tooLate(now clock.Time, takes time.Duration) bool {
	return q.runsShort(now) && now.Add(takes) > q.LastBy
}

func (c *Coordinator) shed(now clock.Time, l *lane, which func(*Query) bool) {
	l.waiters = slices.DeleteFunc(l.waiters, func(q *Query) bool {
		if !which(q) {
			return false
		}
		q.heldIn = nil
		c.giveUp(now, q)
		return true
	})
}
