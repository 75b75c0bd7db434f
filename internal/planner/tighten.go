package planner

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cover"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

const (
	// maxBatches bounds a round's batches of probes, since a long deadline is no reason to wait.
	maxBatches = 3
	// The first urgentProbes of a plan leave at once, so that a small one never waits behind a large one.
	urgentProbes = 320
	// renewEvery is how often a lane looks for blockers that a probe could help in later rounds.
	renewEvery = time.Second
)

// tighten sends what a group still needs: probes, and requests for vouches.
func (p *Planner) tighten(now clock.Time, r *round, g *group) {
	sent := false
	if !p.holds(now, r, g) {
		g.holdUntil, g.scouts = r.instant.At, nil
		sent = p.planProbes(now, r, g)
	}
	for i := 0; i < len(g.open) && g.total.unsolicited > 0; i++ {
		if g.open[i].unsolicited > 0 {
			p.askVouch(now, r, &g.parts[g.open[i].part])
			sent = true
		}
	}
	if sent {
		p.readOpen(now, r, g)
	}
	if l := r.lane; !p.mustMove(now, r, g) && g.total.blockers > 0 && now >= l.nextRenewal && r.blockedFor(g) {
		if g.index == len(r.groups)-1 {
			l.nextRenewal = now.Add(renewEvery)
		}
		probes := len(p.Requests.Probes)
		if p.renewBlockers(now, r, g); len(p.Requests.Probes) > probes {
			p.readLoose(now, r, g) // Their replies may be in time for this round too.
		}
	}
}

// holds reports whether a group's next plan is still waiting for evidence.
func (p *Planner) holds(now clock.Time, r *round, g *group) bool {
	return now < g.holdUntil && (g.total.coming > 0 || now < r.waitUntil) &&
		(g.scouts == nil || slices.ContainsFunc(g.scouts, func(sensor int32) bool { return p.store.Probes[sensor].InFlight }))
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

// aim is the width that probes must bring the sensors that do not block to, and the waiter that needs it.
func (r *round) aim(g *group, batches int) (payer *waiter, target float64) {
	if payer, target = r.strictest(g, batches); !r.lane.extreme {
		target = max(0, target-g.total.straddled.Width())
	}
	return payer, target
}

func (p *Planner) planProbes(now clock.Time, r *round, g *group) (sent bool) {
	batchTime := batchTimeOf(g.slowest)
	batches := max(1, min(int(r.replyBy.Sub(now)/batchTime)-1, maxBatches-g.plans))
	if _, target := r.aim(g, batches); g.total.expected.Width() <= target || g.total.expected.Width()-target == g.planned {
		return false
	}
	p.readLoose(now, r, g) // Even in this step, another round may have sent probes.
	for !p.mustMove(now, r, g) {
		payer, target := r.aim(g, batches)
		if payer == nil || g.total.expected.Width() <= target {
			return false
		}
		plan := p.choose(now, r, g, target)
		chosen, partial := plan.probes, plan.partial
		if until := p.putOffUntil(r, g, chosen); now < until {
			g.planned, g.holdUntil = 0, until
			return false
		}
		cost, dearest := p.costOf(chosen), 0.0
		if !p.spend(payer, cost) {
			payer.overdrawn, r.replyBy = true, now
			continue
		}
		for i, c := range chosen {
			if i < urgentProbes {
				p.probe(now, r.instant.At, c.Sensor)
			} else {
				p.probeAfter(now, r.instant.At, c.Sensor, p.store.NextTurn(now))
			}
			r.probed, dearest = append(r.probed, c.Sensor), max(dearest, p.store.Sensors[c.Sensor].Cost/c.Gain)
		}
		if !r.lane.extreme && payer.account == nil && len(chosen) > 0 && g.periodic {
			p.note(payer, g, evidence.Asked{Dearest: dearest})
		}
		payer.probed, payer.cost = payer.probed+len(chosen), payer.cost+cost
		p.readLoose(now, r, g)
		g.plans++
		if g.planned = 0; plan.scouts != nil {
			g.holdUntil, g.scouts = now.Add(scaled(r.replyBy.Sub(now), scoutShare)), plan.scouts
		} else if len(chosen) > 0 && (partial || payer.Request.Accuracy.Percent || payer.question.Decision != nil) {
			g.holdUntil = now.Add(batchTime)
		} else if p.reads.heldBack || slices.ContainsFunc(chosen, p.untimed) {
			g.holdUntil = now.Add(evidence.Slack)
		} else {
			g.planned = g.total.expected.Width() - target
		}
		return true
	}
	return false
}

// untimed reports whether a sensor's probe must wait until its station's clock is known.
func (p *Planner) untimed(c cover.Candidate) bool {
	_, _, known := p.store.SamplingClock(p.store.StationOf(c.Sensor), p.confirmed)
	return !known
}

// putOffUntil is how long probes can be put off. Evidence on its way may make them needless: a push frees its sensor's whole
// band, and as a fault spreads there may be no answer to probe for. A round that may wait also shares the probes of later ones.
// Two batches must still fit, as the first may find a sensor silent. Reads on demand never wait, since only a read
// shows that a sensor has become slow.
func (p *Planner) putOffUntil(r *round, g *group, chosen []cover.Candidate) clock.Time {
	until := r.waitUntil
	switch {
	case g.total.coming == 0 || r.lane.extreme || r.hurried():
	case g.total.atWorst > 0:
		until = r.replyBy
	default:
		until = r.instant.At.Add(r.lane.deadline / 2)
	}
	if len(chosen) == 0 || until <= r.instant.At || g.onDemand {
		return r.instant.At
	}
	slowest := g.slowest
	for _, c := range chosen {
		slowest = max(slowest, 2*p.store.Sensors[c.Sensor].Lag)
	}
	return min(until, r.replyBy.Add(-2*batchTimeOf(slowest)))
}

// batchTimeOf is how long to allow for a batch of probes.
func batchTimeOf(slowest time.Duration) time.Duration {
	return scaled(slowest, tailTrip) + evidence.Slack
}

// blockedFor reports whether the blockers will keep a waiter that has no budget from being met.
func (r *round) blockedFor(g *group) bool {
	a := r.lane.arithmetic
	expected := a.result(a.join(g.total.expected, g.total.blocked), g.total.magnitude, len(g.members))
	return slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.account == nil && !w.meets(expected) })
}

// renewBlockers probes, for the sake of later rounds, the blockers that may have recovered, and those too slow
// to probe in time but quick enough to keep a promise, if this question recurs and theirs is too wide for it.
func (p *Planner) renewBlockers(now clock.Time, r *round, g *group) {
	a, visits := r.lane.arithmetic, 0
	p.eachUnsettled(now, r, g, func(s *setting, sensor int32, term interval.Interval, o *status) bool {
		state := &p.store.Sensors[sensor]
		matters := !a.extreme || term.Lo < g.total.expected.Lo
		standing := o.why == api.WhyTooSlow && r.lane.rounds > 1 && state.Lag < s.deadline && o.prospect == hopeless &&
			(!state.Promise.Live() || s.view.Last-state.Promise.Start > 8)
		if matters && s.bank.Kind != wire.Periodic {
			p.recheckBlocker(s, sensor, o)
		} else if matters && (standing || o.why == api.WhySilent && state.SilentSince != clock.Never || o.why == api.WhyBadReading) {
			p.Renew(now, sensor)
		}
		visits++
		return visits < maxPlan
	})
}
