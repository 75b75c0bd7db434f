package planner

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

// keepTightest is for a round that is about to move. One that moves before it has gathered anything has nothing to lose.
func (p *Planner) keepTightest(now clock.Time, r *round) {
	if r.atStill() || !slices.ContainsFunc(r.groups, func(g group) bool { return g.total.Spent > 0 }) {
		return
	}
	replier := replier{Planner: p, now: now, round: r}
	for _, w := range r.waiters {
		if kept := w.earlier.Reply; kept == nil || replier.bounds(w, true).Looseness() < kept.Looseness() {
			reply, instant := w.tightest(p.tickedAt, replier.reply(w, true), r.instant.At)
			w.earlier = waiting.Keep(p.tickedAt, reply, instant)
		}
	}
}

// tightest chooses between a reply and the waiter's earlier one.
func (w *waiter) tightest(now clock.Time, reply *api.Reply, instant clock.Time) (*api.Reply, clock.Time) {
	if w.earlier.Beats(reply) {
		w.earlier.Age(now)
		return w.earlier.Reply, w.earlier.Instant
	}
	return reply, instant
}
