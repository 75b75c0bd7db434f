package planner

import (
	"math"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/model/query"
)

// A sum has width to spare if it needs under spareShare of its accuracy.
const spareShare = 0.9

// Blockers are taken to stay if they squeeze a sum twice within squeezeGap.
const squeezeGap = 5500 * time.Millisecond

// notes tells all servers what the queries needed, so that they can prepare for the next ones.
type notes struct{ *shared }

func (n *notes) note(w *waiter, g *group, asked evidence.Asked) {
	asked.Query, asked.SkipOutOfService, asked.Set, asked.Question = w.Request.Query, w.Request.SkipOutOfService, int32(g.index), w.question
	if asked.AtStills = w.stage == stills.AtStill; asked.AtStills && asked.Deadline > 0 {
		asked.Age, asked.Deadline = n.tickedAt.Sub(n.still), max(asked.Deadline, stills.Deadline)
	}
	n.requests.Asked = append(n.requests.Asked, asked)
}

// noteDemand tells the policy the narrowest width, and the shortest deadline, that a round's new queries need.
func (n *notes) noteDemand(r *round, g *group) {
	if n.noteRecurring(r, g); !g.periodic {
		return
	}
	asked := evidence.Asked{Width: math.Inf(1), Deadline: math.MaxInt64}
	var asker *waiter
	for _, w := range r.waiters {
		if width, counts := w.demand(r, g); counts {
			asker, asked.Width, asked.Deadline = w, min(asked.Width, width), min(asked.Deadline, w.deadline())
		}
	}
	if asker == nil {
		return
	}
	a, width := r.lane.Arithmetic, g.total.Expected.Width()
	// A coordinator tells of a min's demand only after its probes, whose width is not the promises'.
	asked.Spare = g.plans == 0 && a.Question.Aggregate != query.Count && (width < spareShare*asked.Width || a.Extreme && width <= asked.Width)
	if d := r.dealt; d != nil && d.lowestElsewhere != nil && !math.IsInf(d.lowestElsewhere[g.index], 1) {
		asked.Undercut, asked.Lowest = true, d.lowestElsewhere[g.index]
	}
	if a.Ranked {
		asked.Spare, asked.Undercut, asked.Lowest = false, false, r.level(g)
	}
	if n.crowd.present {
		asked.Age = max(0, n.tickedAt.Sub(r.waiters[0].arrived))
	}
	// Most new questions never come again, and every server would have to look this one up and pass over its members.
	if r.lane.rounds > 1 || !asked.Spare || 2*prospect.BatchTime(g.slowest) > asked.Deadline {
		n.note(asker, g, asked)
	}
}

// noteSqueeze tells the policy what blockers leave of a sum's accuracy, once the others are probed for them again and again.
// Promises that were narrowed for a brief fault, or for a rare question, would be narrowed too late and for too long.
func (n *notes) noteSqueeze(r *round, g *group, payer *waiter, target float64) {
	l := r.lane
	if g.total.Blockers == 0 || g.squeezed || !g.periodic || l.Extreme || l.Question.Aggregate == query.Count || payer.account != nil {
		return
	}
	if width := payer.wanted(l.Arithmetic, g); target < spareShare*width {
		if r.instant.At < l.squeezedUntil {
			n.note(payer, g, evidence.Asked{Width: target, Deadline: payer.deadline()})
		}
		l.squeezedUntil, g.squeezed = r.instant.At.Add(squeezeGap), true
	}
}

// probedFor is the width of the demand that a plan's probes are put down to. Those that make up for blockers are put down to none.
func (g *group) probedFor(r *round, payer *waiter) float64 {
	if width := payer.wanted(r.lane.Arithmetic, g); g.total.Blockers == g.total.Spent || g.total.Blocked.Width() < (1-spareShare)*width {
		return width
	}
	return math.MaxFloat32
}

// demand takes no notice of blockers.
func (w *waiter) demand(r *round, g *group) (width float64, counts bool) {
	// Promises cost pushes that nobody is billed for, so a client with a budget shapes them only if it could pay for the
	// worst case. Even a demand for the width that a sum has now would ratchet, as each of the client's probes narrows that.
	return w.wanted(r.lane.Arithmetic, g), w.shapesDemand(r)
}
