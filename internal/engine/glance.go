package engine

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
)

// glance replies from the evidence alone, with no probes. It is for queries that are out of time while proper rounds are
// held back. By then the vouches for their instant are in, so it answers most, and refuses the rest far tighter than the limits.
func (e *Engine) glance(now clock.Time, r *round) {
	for i := range r.groups {
		e.readAll(now, r, &r.groups[i])
	}
	r.rushed = true
	e.settle(now, r, true)
	e.charge(now, e.glances)
	r.recycle()
}

// shed replies to the queries that are running out of time while their lane is held back.
func (e *Engine) shed(now clock.Time, l *lane, mayGlance bool) {
	if first := l.waiters[0]; mayGlance && e.lastChance(now.Add(l.deadline/10), first.replyBy, l) {
		// Only those that have waited long enough for their vouches, and for the quorum.
		ready, instant := 0, first.notBefore
		for _, w := range l.waiters {
			if w.arrived > e.confirmed || w.notBefore > min(now, first.notBefore.Add(l.deadline/8)) {
				break
			}
			ready, instant = ready+1, max(instant, w.notBefore)
		}
		if ready > 0 {
			e.glance(now, e.newRound(now, l, instant, l.waiters[:ready]))
			l.waiters = slices.DeleteFunc(l.waiters, func(w *waiter) bool { return w.done })
		}
	}
	for len(l.waiters) > 0 && now >= l.waiters[0].replyBy {
		e.pending--
		e.Out.Reply(l.waiters[0].origin, l.waiters[0].question.AtLimits(api.Overloaded))
		l.waiters = l.waiters[1:]
	}
}
