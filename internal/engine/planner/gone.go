package planner

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
)

func (w *waiter) gone() bool { return w.Gone.Closed() }

// dropGone lets go of the queries whose callers have gone, wherever they wait.
func (p *Planner) dropGone(now clock.Time) {
	if !p.sweep.Due(now) {
		return
	}
	p.unfound, p.deserted = slices.DeleteFunc(p.unfound, p.letGoIfGone), slices.DeleteFunc(p.deserted, p.letGoIfGone)
	for _, l := range p.queued {
		had := len(l.waiters)
		if l.waiters = slices.DeleteFunc(l.waiters, p.letGoIfGone); len(l.waiters) < had {
			l.screened = screened{}
		}
		if len(l.waiters) == 0 && l.rounds == 0 { // It has learnt nothing that is worth its memory.
			l.used = now.Add(-2 * idleLife)
		}
	}
	p.rounds = slices.DeleteFunc(p.rounds, p.endsWithoutGone)
}

// endsWithoutGone reports whether a round had no other queries.
func (p *Planner) endsWithoutGone(r *round) bool {
	switch {
	case !slices.ContainsFunc(r.waiters, (*waiter).gone):
		return false
	case r.step == nil:
		r.dropWaiters(func(w *waiter) { p.letGoIfGone(w) })
	case !slices.ContainsFunc(r.waiters, func(w *waiter) bool { return !w.done && !w.gone() }): // A step that goes on needs its list whole.
		p.abandon(r)
		p.deserted, r.waiters = append(p.deserted, slices.DeleteFunc(r.waiters, p.letGoIfGone)...), nil
	}
	return len(r.waiters) == 0
}

func (p *Planner) letGoIfGone(w *waiter) bool {
	found := p.sweep.Finds(w.Gone)
	if found {
		p.letGo(w)
	}
	return found
}

func (p *Planner) letGo(w *waiter) {
	w.done = true
	p.pending--
	w.replies.Reply(w.ticket, nil, clock.Never)
}
