package engine

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/plan"
)

const (
	// maxBatches bounds a round's batches of probes, since a long deadline is no reason to wait.
	maxBatches = 3
	// safetyPremium is how many times dearer a plan may be, for using only sensors that are sure to reply in time.
	safetyPremium = 2
	// renewEvery is how often a lane looks for blockers that a probe could help in later rounds.
	renewEvery = time.Second
)

// tighten sends what a group still needs: probes, and requests for vouches.
func (e *Engine) tighten(now clock.Time, r *round, g *group) {
	sent := false
	if now >= g.holdUntil || g.total.coming == 0 {
		g.holdUntil = r.instant
		sent = e.planProbes(now, r, g)
	}
	for i := 0; i < len(g.open) && g.total.unsolicited > 0; i++ {
		if p := &g.parts[g.open[i].part]; g.open[i].unsolicited > 0 {
			e.solicit(now, p.station, e.store.View(p.bank, r.instant).Began)
			sent = true
		}
	}
	if sent {
		e.readOpen(now, r, g)
	}
	if l := r.lane; g.total.blockers > 0 && now >= l.nextRenewal && r.blockedFor(g) {
		if g.index == len(r.groups)-1 {
			l.nextRenewal = now.Add(renewEvery)
		}
		probes := e.totals.Probes
		if e.renewBlockers(now, r, g); e.totals.Probes > probes {
			e.readLoose(now, r, g) // Their replies may be in time for this round too.
		}
	}
}

// strictest returns the waiter that needs the narrowest width, and that width.
func (r *round) strictest(g *group, batches int) (strictest *waiter, target float64) {
	target = math.Inf(1)
	for _, w := range r.waiters {
		if t := w.target(r.lane.arithmetic, g, batches); t < target && !w.overdrawn {
			strictest, target = w, t
		}
	}
	return strictest, target
}

func (e *Engine) planProbes(now clock.Time, r *round, g *group) (sent bool) {
	batchTime := scaled(g.slowest, tailTrip) + slack
	batches := max(1, min(int(r.replyBy.Sub(now)/batchTime)-1, maxBatches-g.plans))
	if _, target := r.strictest(g, batches); g.total.expected.Width() <= target || g.total.expected.Width() == g.planned {
		return false
	}
	if now > r.instant {
		e.readLoose(now, r, g)
	}
	for {
		payer, target := r.strictest(g, batches)
		if payer == nil || g.total.expected.Width() <= target {
			return false
		}
		chosen, partial := e.choose(now, r, g, target, batches)
		cost, dearest := costOf(chosen), 0.0
		if !payer.account.spend(cost) {
			payer.overdrawn, r.unsent = true, true
			continue
		}
		for i, c := range chosen {
			e.probe(now, r.instant, c.Sensor, i >= probesAtOnce)
			r.probed, dearest = append(r.probed, c.Sensor), max(dearest, c.Cost/c.Gain)
		}
		if q := r.lane.question; !r.lane.extreme && payer.account == nil {
			e.policy.Probed(now, q, q.Sets[g.index], dearest)
		}
		payer.probed, payer.cost = payer.probed+len(chosen), payer.cost+cost
		e.readLoose(now, r, g)
		g.plans++
		if g.planned = 0; len(chosen) > 0 && (partial || payer.ask.Request.Accuracy.Percent || payer.question.Decision != nil) {
			g.holdUntil = now.Add(batchTime)
		} else {
			g.planned = g.total.expected.Width()
		}
		return true
	}
}

// choose picks the cheapest probes that bring the group to the target. partial says that more may follow.
func (e *Engine) choose(now clock.Time, r *round, g *group, target float64, batches int) (chosen []plan.Candidate, partial bool) {
	left, a := r.replyBy.Sub(now), r.lane.arithmetic
	e.candidates, e.contenders = e.candidates[:0], e.contenders[:0]
	safe, safeGain := 0, 0.0
	e.eachUnsettled(now, r, g, func(s *setting, sensor int32, term interval.Interval, o *outlook) bool {
		if o.prospect > vouching {
			return true
		}
		term, trip := a.expected(term, o), e.roundTrip(&e.store.Sensors[sensor], s.bank.Station)
		// A probe that comes too late for this round still serves the next, if the lane's deadline allows for it.
		if term.Lo == term.Hi || scaled(trip, luckyTrip) > s.deadline {
			return true
		}
		cost := e.store.Inventory.Sensors[sensor].Cost
		if a.extreme {
			e.contenders = append(e.contenders, plan.Contender{Sensor: sensor, Lo: term.Lo, Hi: term.Hi, Cost: cost})
			return true
		}
		e.candidates = append(e.candidates, plan.Candidate{Sensor: sensor, Gain: term.Width(), Cost: cost})
		if last := len(e.candidates) - 1; scaled(trip, tailTrip)+2*time.Millisecond <= left {
			e.candidates[safe], e.candidates[last] = e.candidates[last], e.candidates[safe]
			safe, safeGain = safe+1, safeGain+term.Width()
		}
		return true
	})
	if a.extreme {
		for _, c := range plan.Lowest(e.contenders, g.total.expected.Hi, target, batches) {
			e.candidates = append(e.candidates, plan.Candidate{Sensor: c.Sensor, Cost: c.Cost})
		}
		return e.candidates, batches > 1
	}
	if target == 0 {
		return e.candidates, false
	}
	return cover(e.candidates, safe, safeGain, g.total.expected.Width()-target), false
}

// cover picks from candidates, of which the first safe are sure to reply in time, and the rest only likely to.
func cover(candidates []plan.Candidate, safe int, safeGain, need float64) []plan.Candidate {
	if safeGain < need {
		risky, _ := plan.Cover(candidates[safe:], need-safeGain)
		return append(candidates[:safe], risky...)
	}
	sure, price := plan.Cover(candidates[:safe], need)
	if !slices.ContainsFunc(candidates[safe:], func(c plan.Candidate) bool { return safetyPremium*c.Cost < price*min(c.Gain, need) }) {
		return sure
	}
	// Making up for one wide, slow sensor can take hundreds of probes, and again in every sample until it is probed.
	sure = slices.Clone(sure)
	if cheapest, _ := plan.Cover(candidates, need); safetyPremium*costOf(cheapest) < costOf(sure) {
		return cheapest
	}
	return sure
}

func costOf(chosen []plan.Candidate) (cost float64) {
	for _, c := range chosen {
		cost += c.Cost
	}
	return cost
}

// blockedFor reports whether the blockers will keep a waiter that has no budget from being met.
func (r *round) blockedFor(g *group) bool {
	a := r.lane.arithmetic
	expected := a.result(a.join(g.total.expected, g.total.blocked), g.total.magnitude, len(g.members))
	return slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.account == nil && !w.meets(expected) })
}

// renewBlockers probes, for the sake of later rounds, the blockers that may have recovered, and those too slow
// to probe in time but quick enough to keep a promise, if this question recurs and theirs is too wide for it.
func (e *Engine) renewBlockers(now clock.Time, r *round, g *group) {
	a := r.lane.arithmetic
	e.eachUnsettled(now, r, g, func(s *setting, sensor int32, term interval.Interval, o *outlook) bool {
		state := &e.store.Sensors[sensor]
		matters := !a.extreme || term.Lo < g.total.expected.Lo
		standing := o.why == api.WhyTooSlow && r.lane.rounds > 1 && state.Lag < s.deadline && o.prospect == hopeless &&
			(!state.Promise.Live() || s.view.Last-state.Promise.Start > 8)
		if matters && (standing || o.why == api.WhySilent && state.SilentSince != clock.Never || o.why == api.WhyBadReading) {
			e.renew(now, sensor)
		}
		return true
	})
}
