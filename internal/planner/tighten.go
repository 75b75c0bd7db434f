package planner

import (
	"slices"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cover"
	"halden.example/bracket/internal/evidence"
)

const (
	// maxBatches bounds a round's batches of probes, since a long deadline is no reason to wait.
	maxBatches = 3
	// The first urgentProbes of a plan leave at once, so that a small one never waits behind a large one.
	urgentProbes = 320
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
