package planner

import (
	"math"
	"time"

	"halden.example/bracket/internal/engine/cover"
	"halden.example/bracket/internal/engine/prospect"
)

// A plan takes more probes than it needs, in case some are late. Those spares are mostly a few cheap ones. But a spare
// for one sensor that stands at its limits, or for a plan that is short of room already, can take a probe of every other.

// Only a plan with up to mostWeighed candidates has time to weigh its spares.
const mostWeighed = 8192

// cover is about the cheapest of the candidates that bring a count or a sum to the target, with spares for those that may be late.
func (ch *chooser) cover(r *round, g *group, target float64, left time.Duration) []cover.Candidate {
	need := g.total.Expected.Width() - target
	return ch.roughly(need + max(0, min(target, ch.mayBeLate(r, g, ch.roughly(need), left))))
}

// roughly is for weighing a plan. Only one that is to be sent is worth the search for the very cheapest.
func (ch *chooser) roughly(gain float64) []cover.Candidate {
	if !ch.laddered {
		cover.Pace(ch.spend).Build(&ch.ladder, ch.candidates)
		ch.laddered = true
	}
	return ch.ladder.Reach(gain)
}

func (ch *chooser) cheapest(gain float64) []cover.Candidate {
	probes, _ := cover.Pace(ch.spend).Cheapest(ch.candidates, gain)
	return probes
}

// thriftyCover is the cheapest cover, with only as many spares as are worth their cost.
func (ch *chooser) thriftyCover(r *round, g *group, target float64, left time.Duration) []cover.Candidate {
	need := g.total.Expected.Width() - target
	bare := ch.cheapest(need)
	most := min(target, ch.mayBeLate(r, g, bare, left))
	if most <= 0 {
		return bare
	}
	if len(ch.candidates) > mostWeighed || g.onDemand || ch.prober.costOf(ch.roughly(need+most))-ch.prober.costOf(bare) <= failureChance*leastWorth {
		return ch.cheapest(need + most)
	}
	short := prospect.NewForecast(0, most*(1+sameWidth))
	ch.eachRisky(r, g, bare, left, func(gain, late float64) { short.Add(gain, 1-late) })
	best, bestWorth := 0.0, math.Inf(-1)
	for _, spare := range [...]float64{most, most / 2, most / 4, 0} {
		if worth := ch.worthOfAnswer(g)*short.ChanceWithin(spare*(1+sameWidth)) - ch.prober.costOf(ch.roughly(need+spare)); worth > bestWorth {
			best, bestWorth = spare, worth
		}
	}
	if best == 0 {
		return bare
	}
	return ch.cheapest(need + best)
}

// mayBeLate is the gain that a plan should be able to do without: what its risky probes may fall short by, and at least the largest.
func (ch *chooser) mayBeLate(r *round, g *group, probes []cover.Candidate, left time.Duration) float64 {
	largest, total := 0.0, 0.0
	var short prospect.Shortfall
	ch.eachRisky(r, g, probes, left, func(gain, late float64) {
		largest, total = max(largest, gain), total+gain
		short.Add(gain, late)
	})
	return max(largest, min(lateShare*total, short.AtMost()))
}

// eachRisky visits the probes that may be late.
// Beside blockers any sensor may have failed since its last sample, so a probe is also risky if no other could follow it.
func (ch *chooser) eachRisky(r *round, g *group, probes []cover.Candidate, left time.Duration, visit func(gain, late float64)) {
	copied := r.sendsCopies(probes)
	for _, c := range probes {
		ch.spend(1)
		trip := ch.prober.roundTrip(c.Sensor)
		risky := prospect.Overdue(trip) > left || g.total.Blockers > g.total.Spent && prospect.ProbePatience(trip, r.lane.deadline, left)+prospect.BatchTime(trip) > left
		if trip <= left && risky && ch.store.Layout.RequestOf(c.Sensor) == nil {
			visit(c.Gain, max(failureChance, prospect.ChanceAllLate(trip, left, ch.tries(c.Sensor, left, copied))))
		}
	}
}
