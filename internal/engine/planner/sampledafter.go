package planner

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// passOldSamples moves a round on if a sample from before its floor may still be current, since no probe helps with that.
func (m *mover) passOldSamples(now clock.Time, r *round, g *group) {
	m.reader.eachUnsettled(now, r, g, func(s *prospect.Setting, sensor int32, _ interval.Interval, _ *prospect.Status) bool {
		if next := s.PastOldSample(sensor); next.Add(prospect.BatchTime(s.LinkTrip)) < r.replyBy {
			if r.moveTo(next); r.dealt != nil && next > r.instant.At {
				r.dealt.stale = true
			}
		}
		return true
	})
}

// refuseUnsampled is for a query that insists on samples which cannot all be taken by its deadline.
// Older ones must not be mistaken for those, so every sensor stands at its limits.
func (p *Planner) refuseUnsampled(now clock.Time, w *waiter) { p.send(w, p.atLimits(now, w), now) }

// atLimits is a refusal that uses no sample, with all that the query asked to be told.
func (p *Planner) atLimits(now clock.Time, w *waiter) *api.Reply {
	q := w.question
	reply, a := q.AtLimits(api.TooSlow, p.Stretched()), tally.ArithmeticOf(q)
	if w.floor != clock.Never {
		var blame tally.Blame
		blame.AddUnsampled(q, w.ReplyBy.Sub(w.floor))
		w.goal().Refuse(reply, &blame)
	}
	deal.Finish(reply, &w.Request, a, reply.OutOfRange, func(set int) deal.Details {
		share, whole := new(deal.Group), a.None()
		share.ListAtLimits(&w.Request, a, set, p.Stretched(), api.WhyTooSlow)
		for _, c := range share.Contenders {
			whole = a.Join(whole, c.Term)
		}
		return deal.Details{Unreachable: p.reader.unreachableIn(now, q.Sets[set]), Shares: []*deal.Group{share}, Whole: whole}
	})
	return reply
}
