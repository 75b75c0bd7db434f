package planner

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
)

// A round that moves starts again, and may run out of time before it is as tight as it was. What it proved of an earlier
// instant is still true, and within each waiter's window.

// earlier is the tightest refusal of the instants that a waiter's round has left. Its reply is nil until there is one.
type earlier struct {
	reply   *api.Reply
	instant clock.Time
	// Its sample age is as of agedAt.
	agedAt clock.Time
}

// keepTightest is for a round that is about to move. One that moves before it has gathered anything has nothing to lose.
func (p *Planner) keepTightest(now clock.Time, r *round) {
	if !slices.ContainsFunc(r.groups, func(g group) bool { return g.total.Spent > 0 }) {
		return
	}
	replier := replier{Planner: p, now: now, round: r}
	for _, w := range r.waiters {
		if w.earlier.reply == nil || replier.bounds(w, true).Looseness() < w.earlier.reply.Looseness() {
			reply, instant := w.tightest(p.tickedAt, replier.reply(w, true), r.instant.At)
			w.earlier = earlier{reply, instant, p.tickedAt}
		}
	}
}

// tightest chooses between a reply and the waiter's earlier one.
func (w *waiter) tightest(now clock.Time, reply *api.Reply, instant clock.Time) (*api.Reply, clock.Time) {
	if kept := w.earlier.reply; tally.Prefer(kept, reply) {
		tally.Age(kept, now.Sub(w.earlier.agedAt))
		return kept, w.earlier.instant
	}
	return reply, instant
}
