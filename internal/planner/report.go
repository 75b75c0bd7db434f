package planner

import (
	"math"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/deal"
	"halden.example/bracket/internal/prospect"
)

// ReportWitness is a Witness that is also told of each report, which rests on what has been tallied by then.
type ReportWitness interface {
	Reported(report *deal.Report)
}

// report tells a coordinator how its round stands, if that is news. Reports that list their sensors are spaced out, unless they may be the last.
func (p *Planner) report(now clock.Time, r *round, changed bool) {
	if len(r.waiters) == 0 || r.unchecked {
		return
	}
	d, w, replier := r.dealt, r.waiters[0], replier{Planner: p, now: now, round: r}
	if w.outdated = w.outdated || changed || d.last == nil || d.last.Idle != d.idle; !w.outdated || now < w.nextFallback && !d.idle {
		return
	}
	if w.outdated = false; w.detailed() {
		replier.readCopy()
		w.nextFallback = now.Add(min(workWeight*listingWork*r.lane.openingTime, w.replyBy.Sub(now)/2, w.deadline()/8))
	}
	// A report with blockers may go into a refusal. That must be the tightest, and the sensors that it names must be those that it counts.
	for i := 0; i < len(r.groups) && !w.detailed(); i++ {
		d.reread = d.target(&r.groups[i]).Blockers && p.reader.readLoose(now, r, &r.groups[i]) || d.reread
	}
	trouble := replier.troubled()
	report := &deal.Report{
		InventoryVersion: w.question.InventoryVersion, Groups: make([]deal.Group, len(r.groups)), Idle: d.idle, Overdrawn: w.overdrawn, Stale: d.stale,
		Streaming: r.lane.streamingCost, Probed: w.probed, Cost: w.cost, Unreachable: trouble.Unreachable, OutOfRange: trouble.OutOfRange,
	}
	for i := range r.groups {
		replier.reportGroup(w, &replier.round.groups[i], &report.Groups[i])
	}
	report.Later = d.proposed.Sub(r.instant.At)
	if witness, ok := r.witness.(ReportWitness); ok {
		witness.Reported(report)
	}
	d.report(report)
}

func (p *replier) reportGroup(w *waiter, g *group, report *deal.Group) {
	r, d, target := p.round, w.dealt, w.dealt.target(g)
	report.Total, report.Batch, report.Unheard = g.total, prospect.BatchTime(g.slowest), w.withholds(g)
	if report.Total.Expected = g.ownExpected; g.total.SampledAt != clock.Never {
		report.Total.SampledAt = d.open.Instant.At.Add(g.total.SampledAt.Sub(d.instant.Latest))
	}
	if g.total.Spent > 0 {
		p.mover.passSpent(p.now, r, g, d.idle)
	}
	if target.Offers {
		report.Offers = p.tightener.chooser.offersOf(p.now, r, g)
	}
	if report.NamedBelow = math.Inf(-1); target.Blockers {
		if report.Blockers, report.Unprobed = p.blockersOf(g, target.Proven); p.blame.HasRoom() {
			report.NamedBelow = target.Proven
		}
	}
	if g.decimals != nil {
		report.Decimals = g.decimals.Ends()
	}
	if w.Request.Explain {
		report.Explained = make([]deal.Explanation, 0, len(g.members))
		p.explain(g, func(x deal.Explanation) { report.Explained = append(report.Explained, x) })
	}
	if w.Request.List {
		report.Contenders = p.contenders(g)
	}
}

// report numbers a report, and sends it.
func (d *dealt) report(r *deal.Report) {
	if r.Number = 1; d.last != nil {
		r.Number += d.last.Number
	}
	if d.aim != nil {
		r.Aim = d.aim.Number
	}
	d.last = r
	d.send(&deal.Message{Report: r})
}
