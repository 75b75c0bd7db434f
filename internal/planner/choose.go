package planner

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cover"
	"halden.example/bracket/internal/interval"
)

const (
	// safetyPremium is how many times dearer a plan may be, for using only sensors that are sure to reply in time.
	safetyPremium = 2
	// maxPlan bounds the sensors that one pass works on, and so the time for which it keeps all other queries waiting.
	maxPlan = 1 << 16
)

// choose picks the cheapest probes that bring the group to the target. partial says that more may follow.
func (p *Planner) choose(now clock.Time, r *round, g *group, target float64, batches int) (chosen []cover.Candidate, partial bool) {
	left, a := r.replyBy.Sub(now), r.lane.arithmetic
	p.candidates, p.contenders = p.candidates[:0], p.contenders[:0]
	safe, safeGain, gain, need := 0, 0.0, 0.0, g.total.expected.Width()-target
	p.eachUnsettled(now, r, g, func(s *setting, sensor int32, term interval.Interval, o *status) bool {
		if o.prospect > vouching {
			return true
		}
		term, trip := a.expected(term, o), s.roundTrip(&p.store.Sensors[sensor])
		// A probe that comes too late for this round still serves the next, if the lane's deadline allows for it.
		if term.Lo == term.Hi || scaled(trip, luckyTrip) > s.deadline {
			return true
		}
		cost := p.store.Sensors[sensor].Cost
		if a.extreme {
			p.contenders = append(p.contenders, cover.Contender{Sensor: sensor, Lo: term.Lo, Hi: term.Hi, Cost: cost})
			return true
		}
		p.candidates = append(p.candidates, cover.Candidate{Sensor: sensor, Gain: term.Width(), Cost: cost})
		if last := len(p.candidates) - 1; scaled(trip, tailTrip)+2*time.Millisecond <= left {
			p.candidates[safe], p.candidates[last] = p.candidates[last], p.candidates[safe]
			safe, safeGain = safe+1, safeGain+term.Width()
		}
		gain += term.Width()
		partial = len(p.candidates) >= maxPlan && gain < need
		return !partial
	})
	if a.extreme {
		for _, c := range cover.Lowest(p.contenders, g.total.expected.Hi, target, batches) {
			p.candidates = append(p.candidates, cover.Candidate{Sensor: c.Sensor, Cost: c.Cost})
		}
		return p.candidates, batches > 1
	}
	if target == 0 || partial {
		return p.candidates, partial
	}
	return coverSafely(p.candidates, safe, safeGain, need), false
}

// coverSafely picks from candidates, of which the first safe are sure to reply in time, and the rest only likely to.
func coverSafely(candidates []cover.Candidate, safe int, safeGain, need float64) []cover.Candidate {
	if safeGain < need {
		risky, _ := cover.Cheapest(candidates[safe:], need-safeGain)
		return append(candidates[:safe], risky...)
	}
	sure, price := cover.Cheapest(candidates[:safe], need)
	if !slices.ContainsFunc(candidates[safe:], func(c cover.Candidate) bool { return safetyPremium*c.Cost < price*min(c.Gain, need) }) {
		return sure
	}
	// Making up for one wide, slow sensor can take hundreds of probes, and again in every sample until it is probed.
	sure = slices.Clone(sure)
	if cheapest, _ := cover.Cheapest(candidates, need); safetyPremium*costOf(cheapest) < costOf(sure) {
		return cheapest
	}
	return sure
}

func costOf(chosen []cover.Candidate) (cost float64) {
	for _, c := range chosen {
		cost += c.Cost
	}
	return cost
}
