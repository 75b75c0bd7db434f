package planner

import (
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/model/clock"
)

// Two datings that are within sameStill of each other are of one still.
const sameStill = 50 * time.Millisecond

// pinName is a reading of one coordinator's clock.
type pinName struct {
	coordinator uint64
	at          clock.Time
}

// pin is how that was first found on this clock. A later dating would be wider, and so might need samples that nobody has gathered.
type pin struct {
	dating  deal.Dating
	instant evidence.Moment
}

// takeAged is for a coordinator's round that has just come.
func (p *Planner) takeAged(w *waiter, m Letter) {
	d, aged := w.dealt, m.Open.Aged
	if !aged.Some {
		return
	}
	p.takeStill(m.Arrived, aged)
	w.stage, w.Recurs = stills.Stage(aged.Stage), aged.Recurs
	name := pinName{m.Round.Coordinator, d.open.Instant.At}
	if first, pinned := p.pins[name]; pinned {
		d.open = new(*d.open)
		d.open.Instant, d.instant = first.dating, first.instant
	} else if d.instant.Earliest <= d.instant.Latest {
		p.pins[name] = pin{d.open.Instant, d.instant}
	}
}

// takeStill keeps to the first dating of each, so that all questions share its evidence.
func (p *Planner) takeStill(arrived clock.Time, aged deal.Aged) {
	if at := arrived.Add(-aged.SinceStill); aged.SinceStill > 0 && at > p.still.Add(sameStill) {
		p.still = at
	}
}

// reportAged tells a coordinator what it needs to choose a query's next stage.
func (p *Planner) reportAged(now clock.Time, r *round, report *deal.Report) {
	if stage := r.waiters[0].stage; !stage.Fresh() {
		plight := p.plightIn(now, r.lane)
		report.Stage, report.Periodic, report.AskedFresh = uint8(stage), plight.Periodic, plight.AskedFresh
	}
}
