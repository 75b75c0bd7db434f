package planner

import (
	"math"
	"math/bits"
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
)

// ReportWitness is a Witness that is also told of each report, which rests on what has been tallied by then.
type ReportWitness interface {
	Reported(report *deal.Report)
}

// report tells a coordinator how its round stands, if that is news. Reports that list their sensors are spaced out, unless they may be the last.
func (p *Planner) report(now clock.Time, r *round, changed bool) {
	// A coordinator would take a target whose plan waits for a claim as missed, and deal its cost out again.
	if len(r.waiters) == 0 || r.unchecked || r.dealt.last != nil && r.awaitsClaim() {
		return
	}
	d, w, replier := r.dealt, r.waiters[0], replier{Planner: p, now: now, round: r}
	if d.idle {
		w.fallbacks.Hurry()
	}
	if !w.fallbacks.Due(now, changed || d.last == nil || d.last.Idle != d.idle) {
		return
	}
	var gap time.Duration
	if w.detailed() {
		replier.readCopy()
		gap = min(workWeight*listingWork*r.lane.openingTime, w.ReplyBy.Sub(now)/2, w.deadline()/8)
	}
	w.fallbacks.MadeFor(now, gap)
	// A report with blockers may go into a refusal. That must be the tightest, and the sensors that it names must be those that it counts.
	for i := 0; i < len(r.groups) && !w.detailed(); i++ {
		d.reread = d.target(&r.groups[i]).Blockers && p.reader.readLoose(now, r, &r.groups[i]) || d.reread
	}
	trouble := replier.troubled()
	report := &deal.Report{
		InventoryVersion: w.question.InventoryVersion, Groups: make([]deal.Group, len(r.groups)), Idle: d.idle, Overdrawn: w.overdrawn, Stale: d.stale,
		Streaming: r.lane.streamingCost, Probed: w.probed, Cost: w.cost, Unreachable: trouble.Unreachable, OutOfRange: trouble.OutOfRange,
		Respelt: w.question.Respelt, Refuted: p.reader.lastRefuted(r),
	}
	for i := range r.groups {
		replier.reportGroup(w, &replier.round.groups[i], &report.Groups[i])
		report.Groups[i].Unreachable = replier.unreachable[i]
	}
	report.Later, report.Took = d.proposed.Sub(r.instant.At), d.took+p.Stopwatch().Sub(p.shares.charged)
	p.reportAged(now, r, report)
	if witness, ok := r.witness.(ReportWitness); ok {
		witness.Reported(report)
	}
	d.report(report)
}

func (p *replier) reportGroup(w *waiter, g *group, report *deal.Group) {
	r, d, target := p.round, w.dealt, w.dealt.target(g)
	report.Total, report.Batch, report.Fed = g.total, prospect.BatchTime(g.slowest), g.fed
	report.UnheardSensors, report.Unheard = r.unheardIn(g), r.unheardIn(g).Sensors > 0
	if report.Total.Expected = g.ownExpected; g.total.SampledAt != clock.Never {
		report.Total.SampledAt = d.open.Instant.At.Add(g.total.SampledAt.Sub(d.instant.Latest))
	}
	if g.total.Spent > 0 {
		p.mover.passSpent(p.now, r, g, d.idle)
	}
	report.Offers, report.OffersFor = p.offers(g, target.OffersFor)
	if report.NamedBelow = math.Inf(-1); target.Blockers {
		p.reportBlockers(g, target.Proven, report)
	}
	if g.decimals != nil {
		report.Decimals = g.decimals.Ends()
	}
	if g.reachable != nil {
		report.Reachable = g.reachable.Ends()
	}
	p.list(w, g, report)
}

// fewOffered is how many sensors a pass for offers may visit and still be cheap.
const fewOffered = 1000

// offers takes a pass over a group's unsettled sensors. A large group waits to be asked, since most of its rounds need no probe.
// If those sensors are many, it makes the pass only once for each batch. Otherwise it does so whenever the expected width has changed, or nothing more is coming.
// Most reports tell only of vouches, which were expected.
func (p *replier) offers(g *group, batch int) (deal.Offers, int) {
	const sameShare = 0.01
	last, width := &g.offered, g.total.Expected.Width()
	switch {
	case p.round.lane.Extreme || width == 0:
		return nil, deal.AnyBatch
	case last.batch == deal.AnyBatch && math.Abs(width-last.width) <= sameShare*width && !p.round.dealt.idle:
	case (batch > 0 || len(g.members) <= fewOffered) && g.hasFewUnsettled():
		*last = offered{p.tightener.chooser.offersOf(p.now, p.round, g), deal.AnyBatch, width}
	case batch > 0 && batch != last.batch:
		*last = offered{p.tightener.chooser.offersOf(p.now, p.round, g), batch, width}
	case last.batch == deal.AnyBatch:
		*last = offered{}
	}
	return last.Offers, last.batch
}

// offered is the offers that were made for a batch, when a width was expected.
type offered struct {
	deal.Offers
	batch int
	width float64
}

func (g *group) hasFewUnsettled() bool {
	unsettled := 0
	for i := 0; i < len(g.idle) && unsettled <= fewOffered; i++ {
		unsettled += bits.OnesCount32(g.idle[i].unsettled)
	}
	for _, tallies := range [...][]partTally{g.loose, g.open} {
		for i := 0; i < len(tallies) && unsettled <= fewOffered; i++ {
			unsettled += bits.OnesCount32(tallies[i].unsettled)
		}
	}
	return unsettled <= fewOffered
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
