package planner

import (
	"math"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cover"
	"halden.example/bracket/internal/interval"
)

const (
	// latePrice is what a refusal for one late reply is worth, in probes of that sensor.
	latePrice = 30
	// tripSpread is the standard deviation of the logarithm of a round trip.
	tripSpread = 0.2
	// maxPlan bounds the sensors that one pass works on, and so the time for which it keeps all other queries waiting.
	maxPlan = 1 << 16
)

// choose picks the cheapest probes that bring the group to the target. partial says that more may follow.
func (p *Planner) choose(now clock.Time, r *round, g *group, target float64, batches int) (chosen []cover.Candidate, partial bool) {
	left, a := r.replyBy.Sub(now), r.lane.arithmetic
	p.candidates, p.contenders = p.candidates[:0], p.contenders[:0]
	gain, need := 0.0, g.total.expected.Width()-target
	p.reads.reset()
	p.eachUnsettled(now, r, g, func(s *setting, sensor int32, term interval.Interval, o *status) bool {
		if o.prospect > vouching {
			return true
		}
		if s.widensOn() {
			p.reads.consider(s, a, sensor, term)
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
		p.candidates = append(p.candidates, cover.Candidate{Sensor: sensor, Gain: term.Width(), Cost: cost * (1 + latePrice*lateOdds(trip, left))})
		gain += term.Width()
		partial = len(p.candidates) >= maxPlan && gain < need
		return !partial
	})
	offers := p.reads.usable(p.store, now, r, g, need-gain)
	if a.extreme {
		for _, o := range offers {
			p.contenders = append(p.contenders, cover.Contender{Sensor: o.Sensor, Lo: o.lowest.Lo, Hi: o.lowest.Hi, Cost: o.Cost})
		}
		ceiling := g.total.expected.Hi
		if g.onDemand {
			ceiling = min(ceiling, g.total.blocked.Hi) // One that has just been read counts as a blocker.
		}
		for _, c := range cover.Lowest(p.contenders, ceiling, target, batches) {
			p.candidates = append(p.candidates, cover.Candidate{Sensor: c.Sensor, Cost: c.Cost})
		}
		return p.candidates, batches > 1
	}
	p.candidates = appendBest(p.candidates, offers, left, need)
	if target == 0 || partial {
		return p.candidates, partial
	}
	chosen, _ = cover.Cheapest(p.candidates, need)
	return chosen, false
}

// lateOdds is the chance that a round trip, which is taken to be log-normal, does not fit the time left.
func lateOdds(trip, left time.Duration) float64 {
	if left > 3*trip {
		return 0
	}
	return math.Erfc(math.Log(float64(max(left, 1))/float64(max(trip, 1)))/(tripSpread*math.Sqrt2)) / 2
}

func (p *Planner) costOf(chosen []cover.Candidate) (cost float64) {
	for _, c := range chosen {
		cost += p.store.CostOf(c.Sensor)
	}
	return cost
}
