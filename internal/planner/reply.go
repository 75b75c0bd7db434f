package planner

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/deal"
	"halden.example/bracket/internal/tally"
)

// replier makes a round's replies at one moment, and does only once the work that they share.
type replier struct {
	*Planner
	now   clock.Time
	round *round
	// fresh and whole say that the loose parts, or all parts, have been read again at this moment.
	fresh, whole bool
	trouble      *api.Reply
	// unreachable has each group's part in that.
	unreachable []int
	blame       *tally.Blame
	// spent is what a report has named as such. It has room of its own, since the blame names those sensors too.
	spent *tally.Blame
	// found is the blockers that are to be reported to a coordinator.
	found []tally.Blocker
	// blamed is the groups of the refusal that blame was found for.
	blamed []api.Group
}

// reply is w's answer or, if it is over, its refusal. Otherwise it is nil.
func (p *replier) reply(w *waiter, over bool) *api.Reply {
	r := p.round
	// A refusal must be the tightest, and the sensors listed in a reply must add up to it.
	if w.detailed() && !p.whole {
		for i := range r.groups {
			p.reader.readAll(p.now, r, &r.groups[i])
		}
		p.fresh, p.whole = true, true
	} else if !p.fresh && !w.met(r) {
		p.reader.readChanged(p.now, r)
		p.fresh = true
	}
	if over && r.lane.Ranked && !w.met(r) {
		p.reader.sharpen(p.now, r)
	}
	reply := p.bounds(w, over)
	switch {
	case reply.Status == api.Answer:
	case !over:
		return nil
	case p.cutOff:
		reply.Reason = api.NoQuorum
	case w.overdrawn:
		reply.Reason = api.Overloaded
	default:
		w.goal().Refuse(reply, p.blockers(reply.Groups))
	}
	p.finish(w, reply)
	return reply
}

// finish adds what every reply from the evidence has.
func (p *replier) finish(w *waiter, reply *api.Reply) {
	if witness := p.round.witness; witness != nil {
		witness.Replied(reply)
	}
	trouble := p.troubled()
	reply.Unreachable, reply.OutOfRange = trouble.Unreachable, trouble.OutOfRange
	for i := range reply.Groups {
		reply.Groups[i].Unreachable = p.unreachable[i]
	}
	lists := tally.Lists{Arithmetic: p.round.lane.Arithmetic, Reply: reply}
	for i := 0; i < len(p.round.groups) && w.detailed(); i++ {
		a, g := p.round.lane.Arithmetic, &p.round.groups[i]
		if w.Request.Explain {
			reply.Explain = slices.Grow(reply.Explain, reply.Sensors-len(reply.Explain))
			p.explain(g, func(x deal.Explanation) { reply.Explain = append(reply.Explain, api.Explanation(x)) })
		}
		if w.Request.List {
			lists.Add(i, p.contenders(g), g.total.Known(a))
		}
	}
	lists.Finish(w.Request.Show)
}

func (p *Planner) send(w *waiter, reply *api.Reply, instant clock.Time) {
	if w.dealt != nil {
		w.dealt.shed = reply.Reason == api.Overloaded
		p.void(w)
		return
	}
	reply, instant = w.tightest(p.tickedAt, reply, instant)
	reply.Probed, reply.Cost = w.probed, w.cost
	w.done = true
	p.pending--
	w.replies.Reply(w.ticket, reply, instant)
}

// bounds is w's reply as far as the tallies give it.
func (p *replier) bounds(w *waiter, over bool) *api.Reply {
	reply := w.goal().NewReply()
	for i := range p.round.groups {
		g := &p.round.groups[i]
		bounds, _ := w.bounds(p.round.lane.Arithmetic, g)
		w.goal().AddGroup(reply, i, bounds, over, w.withholds(g) || w.goal().ListIsLoose(&g.total, over))
		w.goal().AddList(reply, &g.total)
		reply.SampleAgeMs = max(reply.SampleAgeMs, max(p.now, p.tickedAt).Sub(g.total.SampledAt).Milliseconds())
	}
	return reply
}
