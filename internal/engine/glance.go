package engine

import (
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
)

// glanceRest gives glances one part in so many of the time.
const glanceRest = 3

// glance tallies a round from the evidence alone, with no thought of what is on its way or could be probed, and reports
// whether there was time for that. It is for queries that are out of time while proper rounds are held back. By then
// the vouches for their instant are in, so it answers most of them, and refuses the rest far tighter than the limits.
func (e *Engine) glance(now clock.Time, r *round) bool {
	if !e.glances.free(now) {
		return false
	}
	a := r.lane.arithmetic
	var work time.Duration
	for i := range r.groups {
		g := &r.groups[i]
		g.total, g.loose, g.open, g.skimmed = a.empty(), g.loose[:0], g.open[:0], true
		for j := range g.parts {
			p := &g.parts[j]
			view := e.store.View(p.bank, r.instant)
			for _, sensor := range g.members[p.first:p.end] {
				have, _, held := view.Held(sensor)
				if !held {
					have, _, _ = view.At(sensor)
				}
				term := a.term(have)
				g.total.proven, g.total.magnitude = a.join(g.total.proven, term), g.total.magnitude+max(term.Hi, -term.Lo)
			}
		}
		g.total.expected = g.total.proven
		work += time.Duration(len(g.parts))*partWork/2 + time.Duration(len(g.members))*sensorWork
	}
	e.glances.freeAt = max(e.glances.freeAt, now.Add(-overdraft)).Add(scaled(work, e.glances.rest))
	e.load.add(work)
	r.rushed = true
	e.settle(now, r, true)
	return true
}

// shed replies to the queries that are running out of time while their lane is held back.
func (e *Engine) shed(now clock.Time, l *lane) {
	if first := l.waiters[0]; e.lastChance(now.Add(l.deadline/10), first.replyBy, l) {
		// Only those that have waited long enough for their vouches, and for the quorum.
		ready, instant := 0, first.notBefore
		for _, w := range l.waiters {
			if w.arrived > e.confirmed || w.notBefore > min(now, first.notBefore.Add(l.deadline/8)) {
				break
			}
			ready, instant = ready+1, max(instant, w.notBefore)
		}
		if ready > 0 && e.glance(now, e.newRound(now, l, instant, slices.Clone(l.waiters[:ready]))) {
			l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool { return w.done })
		}
	}
	for len(l.waiters) > 0 && now >= l.waiters[0].replyBy {
		e.pending--
		e.Out.Reply(l.waiters[0].origin, l.waiters[0].question.AtLimits(api.Overloaded))
		l.waiters = l.waiters[1:]
	}
}
