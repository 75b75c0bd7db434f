package planner

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
)

// Scripts and sensors that both keep to the wall clock meet at a boundary between samples. A large round that began there would
// read every sensor, draw up a refusal, move a few milliseconds, and read them all again. So it waits those few milliseconds first.

// A lane is judged by boundarySamples of its parts.
const boundarySamples, longestBoundaryWait = 8, 10 * time.Millisecond

// pastBoundary is later than an instant if nearly all of a lane's parts are near a boundary then.
func (p *Planner) pastBoundary(l *lane, at clock.Time) clock.Time {
	if len(l.layouts) == 0 {
		return at
	}
	set, next := l.layouts[0], at
	if len(set.parts) < max(1, fewParts*p.crowd.size/UsualCrowd) || set.onDemand || l.floored {
		return at
	}
	for i := range boundarySamples {
		view := p.store.View(set.parts[i*len(set.parts)/boundarySamples].sampleGroup, evidence.Instant{At: at, Hidden: p.likelyHidden()})
		if view.First == view.Last {
			return at
		}
		next = max(next, prospect.PastBoundary(&view, l.deadline))
	}
	// The parts that were not looked at may have a little more doubt.
	if next = next.Add(time.Millisecond); next.Sub(at) > min(longestBoundaryWait, l.deadline/16) {
		return at
	}
	return next
}

// awaitsBoundary reports whether a lane should open no round yet. Otherwise its rounds may take any instant from clearAt on.
func (p *Planner) awaitsBoundary(now clock.Time, l *lane) bool {
	if n := len(l.waiters); n > 0 && l.clearAt < l.waiters[0].arrived && l.waiters[0].dealt == nil && l.waiters[0].Request.AgeMs == 0 {
		at := min(l.waiters[n-1].arrived, p.confirmed.At)
		if next := p.pastBoundary(l, at); next > at {
			l.unclearAt, l.clearAt = l.waiters[0].sent, next
		}
	}
	if now >= l.clearAt && p.confirmed.At < l.clearAt {
		p.Out.Confirm()
	}
	return p.confirmed.At < l.clearAt
}

// cleared moves an instant past the boundary that the lane has waited for.
func (l *lane) cleared(at clock.Time) clock.Time {
	if at >= l.unclearAt {
		return max(at, l.clearAt)
	}
	return at
}

// samplesEnd is about the soonest that one of a lane's samples at an instant may end.
func (p *Planner) samplesEnd(l *lane, instant clock.Instant) clock.Time {
	end, set := clock.Never, l.layouts[0]
	// It is only a guess, so a few parts stand for all.
	for i := 0; i < len(set.parts); i += 1 + len(set.parts)/fewParts {
		if i == 0 || set.parts[i].sampleGroup != set.parts[0].sampleGroup {
			end = min(end, p.store.View(set.parts[i].sampleGroup, instant).Ends)
		}
	}
	return end
}

// midSample moves an instant further from the start of its samples. In a crowd frames come late, which casts doubt on
// their stations' clocks. A round that this brought near a boundary would have to wait for another barrier, and read everything again.
func (p *Planner) midSample(l *lane, waiters []*waiter, at clock.Time) clock.Time {
	const furthest, margin = 80 * time.Millisecond, 40 * time.Millisecond
	if !p.crowd.present || l.floored || len(l.layouts) != 1 || l.layouts[0].onDemand ||
		slices.ContainsFunc(waiters, func(w *waiter) bool { return w.Request.AgeMs > 0 || w.dealt != nil }) {
		return at
	}
	return max(at, min(p.confirmed.At, at.Add(furthest), p.samplesEnd(l, clock.Instant{At: at, Hidden: p.likelyHidden()}).Add(-margin)))
}
