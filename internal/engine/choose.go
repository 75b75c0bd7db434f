package engine

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/plan"
	"halden.example/bracket/internal/interval"
)

const (
	// safetyPremium is how many times dearer a plan may be, for using only sensors that are sure to reply in time.
	safetyPremium = 2
	// maxPlan bounds the sensors that one pass works on, and so the time for which it keeps all other queries waiting.
	maxPlan = 1 << 16
)

// choose picks the cheapest probes that bring the group to the target. partial says that more may follow.
func (e *Engine) choose(now clock.Time, r *round, g *group, target float64, batches int) (chosen []plan.Candidate, partial bool) {
	left, a := r.replyBy.Sub(now), r.lane.arithmetic
	e.candidates, e.contenders = e.candidates[:0], e.contenders[:0]
	safe, safeGain, gain, need := 0, 0.0, 0.0, g.total.expected.Width()-target
	e.eachUnsettled(now, r, g, func(s *setting, sensor int32, term interval.Interval, o *outlook) bool {
		if o.prospect > vouching {
			return true
		}
		term, trip := a.expected(term, o), e.roundTrip(&e.store.Sensors[sensor], s.bank.Station)
		// A probe that comes too late for this round still serves the next, if the lane's deadline allows for it.
		if term.Lo == term.Hi || scaled(trip, luckyTrip) > s.deadline {
			return true
		}
		cost := e.store.Sensors[sensor].Cost
		if a.extreme {
			e.contenders = append(e.contenders, plan.Contender{Sensor: sensor, Lo: term.Lo, Hi: term.Hi, Cost: cost})
			return true
		}
		e.candidates = append(e.candidates, plan.Candidate{Sensor: sensor, Gain: term.Width(), Cost: cost})
		if last := len(e.candidates) - 1; scaled(trip, tailTrip)+2*time.Millisecond <= left {
			e.candidates[safe], e.candidates[last] = e.candidates[last], e.candidates[safe]
			safe, safeGain = safe+1, safeGain+term.Width()
		}
		gain += term.Width()
		partial = len(e.candidates) >= maxPlan && gain < need
		return !partial
	})
	if a.extreme {
		for _, c := range plan.Lowest(e.contenders, g.total.expected.Hi, target, batches) {
			e.candidates = append(e.candidates, plan.Candidate{Sensor: c.Sensor, Cost: c.Cost})
		}
		return e.candidates, batches > 1
	}
	if target == 0 || partial {
		return e.candidates, partial
	}
	return cover(e.candidates, safe, safeGain, need), false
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
