package span

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/model/clock"
)

// A Close may be lost, and a replica of an earlier release ignores it. So it is repeated, but seldom.
const closeAgainAfter = time.Second

func (q *Query) gone() bool { return q.Gone.Closed() }

// dropGone lets go of the queries whose callers have gone, and closes the rounds that had no others.
func (c *Coordinator) dropGone(now clock.Time) {
	if !c.sweep.Due(now) {
		return
	}
	letGoIfGone := func(q *Query) bool {
		if !c.sweep.Finds(q.Gone) {
			return false
		}
		q.heldIn = nil
		c.server.Reply(q, nil, clock.Never)
		return true
	}
	c.arrivals = slices.DeleteFunc(c.arrivals, letGoIfGone)
	for _, l := range c.due {
		l.waiters = slices.DeleteFunc(l.waiters, letGoIfGone)
		l.forgetIfUntried(now)
	}
	for _, f := range c.flows {
		for _, q := range f.queries {
			if l := q.heldIn; l != nil && letGoIfGone(q) {
				l.waiters = slices.DeleteFunc(l.waiters, func(other *Query) bool { return other == q })
			}
		}
		f.queries = slices.DeleteFunc(f.queries, func(q *Query) bool { return q.heldIn == nil && q.gone() })
	}
	c.rounds = slices.DeleteFunc(c.rounds, func(r *round) bool {
		if !slices.ContainsFunc(r.waiters, (*Query).gone) {
			return false
		}
		if r.dropWaiters(letGoIfGone); len(r.waiters) > 0 {
			return false
		}
		c.queue.follow(now, r, c.transit())
		c.close(r.narrowest)
		c.close(r)
		r.lane.forgetIfUntried(now)
		return true
	})
}

// forgetIfUntried frees an empty lane soon, if it has learnt nothing that is worth its memory.
func (l *lane) forgetIfUntried(now clock.Time) {
	if len(l.waiters) == 0 && !l.measured {
		l.used = now.Add(-idleLife)
	}
}

// closeGone tells the replicas of the queries whose callers have gone. Each stays in hand until its replica has replied.
func (r *Relay) closeGone(now clock.Time) {
	if !r.sweep.Due(now) {
		return
	}
	for _, l := range r.lines {
		for _, q := range l.queries {
			if !q.answered() && now >= q.closeAt && r.sweep.Finds(q.Gone) {
				q.closeAt = now.Add(closeAgainAfter)
				r.server.Send(l.server, &deal.Message{Partition: l.partition, Round: deal.Round{Coordinator: r.last.Coordinator, Number: q.number}, Close: new(deal.Close)})
			}
		}
	}
}
