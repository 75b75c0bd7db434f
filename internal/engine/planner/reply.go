package planner

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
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
	case w.overdrawn:
		reply.Reason = api.Overloaded
	default:
		w.goal().Refuse(reply, p.blockers(w, reply.Groups))
	}
	p.finish(w, reply)
	return reply
}

// finish adds what every reply from the evidence has.
func (p *replier) finish(w *waiter, reply *api.Reply) {
	if witness := p.round.witness; witness != nil {
		witness.Replied(reply)
	}
	a := p.round.lane.Arithmetic
	deal.Finish(reply, &w.Request, a, p.troubled().OutOfRange, func(set int) deal.Details {
		g, details := &p.round.groups[set], deal.Details{Unreachable: p.unreachable[set]}
		if w.detailed() {
			details.Shares, details.Whole = []*deal.Group{{}}, g.total.Known(a)
			p.list(w, g, details.Shares[0])
		}
		return details
	})
}

// list gives a share the lists that a waiter asks for.
func (p *replier) list(w *waiter, g *group, share *deal.Group) {
	if w.Request.Explain {
		share.Explained = make([]deal.Explanation, 0, len(g.members))
		p.explain(g, func(x deal.Explanation) { share.Explained = append(share.Explained, x) })
	}
	if w.Request.List {
		share.Contenders = p.contenders(g)
	}
}

func (p *Planner) send(w *waiter, reply *api.Reply, instant clock.Time) {
	if w.dealt != nil {
		w.dealt.shed = reply.Reason == api.Overloaded
		p.void(w)
		return
	}
	reply, instant = w.tightest(p.tickedAt, reply, instant)
	tally.Defer(reply, p.cutOff && instant != clock.Never)
	reply.Probed, reply.Cost, reply.Waits = w.probed, w.cost, p.waits(w)
	w.done = true
	p.pending--
	w.replies.Reply(w.ticket, reply, instant)
}

// bounds is w's reply as far as the tallies give it.
func (p *replier) bounds(w *waiter, over bool) *api.Reply {
	r := p.round
	reply := waiting.Reply(max(p.now, p.tickedAt), w.goal(), r.lane.Arithmetic, over, func(set int) waiting.Result { return w.result(r, &r.groups[set]) })
	if r.lane.use != evidence.Fresh {
		waiting.DateEarlier(reply, w.arrived, r.instant.At)
	}
	return reply
}
