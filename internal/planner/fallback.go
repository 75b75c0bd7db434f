package planner

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
)

// leaveFallbacks lets the server refuse from the evidence if this goroutine is held up past a deadline.
// Each is made when half the time after the last has gone, so a query has few and the last is recent.
func (p *Planner) leaveFallbacks(now clock.Time, r *round, changed bool) {
	replier := replier{Planner: p, now: now, round: r}
	for _, w := range r.waiters {
		if w.outdated = w.outdated || changed; !w.outdated || now < w.nextFallback || r.unchecked {
			continue
		}
		w.outdated, w.nextFallback = false, now.Add(w.replyBy.Sub(now)/2)
		p.fallBack(w, replier.asItStands(w), r.instant.At)
	}
}

func (p *Planner) fallBack(w *waiter, refusal *api.Reply, instant clock.Time) {
	refusal.Probed, refusal.Cost = w.probed, w.cost
	p.Out.Fallback(w.ticket, refusal, instant)
}

// asItStands is w's refusal with nothing read again. It is one even if w has just been met, since it lists no sensors.
func (p *replier) asItStands(w *waiter) *api.Reply {
	reply := p.bounds(w, false)
	if reply.Status, reply.Reason = api.Refusal, api.Overloaded; reply.Verdict != "" {
		reply.Verdict = api.Unknown
	}
	p.finish(reply)
	return reply
}

func (p *Planner) refuseOverdue(now clock.Time, r *round) {
	if r.unchecked {
		p.refuseUnchecked(now, r)
		return
	}
	replier := replier{Planner: p, now: now, round: r}
	r.dropWaiters(func(w *waiter) {
		if now >= w.replyBy {
			p.send(w, replier.asItStands(w), r.instant.At)
		}
	})
}
