package planner

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// A lone server's barrier does not check its clock. The field does that while the round is at work,
// and until then no reply may rest on the evidence.

// The most that a check has found counts as mostPeak at most, and fades by one part in peakMemory with each later one.
const mostPeak, peakMemory = 10 * time.Millisecond, 64

// SetClockChecked says by when any loss of time has been allowed for. Among other servers, that is never before the last barrier.
func (p *Planner) SetClockChecked(checked evidence.Instant) {
	if checked.At != p.checked.At {
		p.steadyHidden = p.checked.Hidden
		p.peakHidden = max(min(checked.Hidden, mostPeak), p.peakHidden-p.peakHidden/peakMemory)
	}
	p.checked, p.steadyHidden = checked, min(checked.Hidden, p.steadyHidden)
}

// WantedCheck is the time that a check must reach for the queries in hand.
func (p *Planner) WantedCheck() clock.Time {
	if p.pending == 0 {
		return -clock.Never
	}
	return p.wantedCheck
}

// likelyHidden is what a round allows for before its check, so that it seldom has to read everything again.
func (p *Planner) likelyHidden() time.Duration {
	if p.checked.At >= p.confirmed.At {
		return p.confirmed.Hidden
	}
	return max(p.steadyHidden, min(2*p.checked.Hidden-p.steadyHidden+time.Millisecond, evidence.Slack))
}

// hiddenFor allows more for a large count. A busy server's checks vary, and one that was guessed too low would have hundreds of those read again.
func (p *Planner) hiddenFor(l *lane) time.Duration {
	if p.checked.At < p.confirmed.At && l.Question.Aggregate == query.Count && l.large {
		return max(p.likelyHidden(), p.peakHidden+time.Millisecond)
	}
	return p.likelyHidden()
}

// awaitCheck holds back a round's replies until the clock has been checked after a time, and after its queries came.
func (p *Planner) awaitCheck(r *round, from clock.Time) {
	r.checkFrom, r.unchecked, r.widenedAt = from, p.checked.At < p.confirmed.At, p.store.WidenedAt
	r.askCheckAt = clock.Never
	for _, w := range r.waiters {
		r.checkFrom, r.askCheckAt = max(r.checkFrom, w.arrived), min(r.askCheckAt, w.arrived.Add(p.checkWait(w)))
	}
	if slices.ContainsFunc(r.lane.layouts, func(set *layout) bool { return set.onDemand }) {
		r.askCheckAt = r.checkFrom // Its reads would age meanwhile.
	}
	if p.sparedCheck = r.unchecked && !p.needsCheck(r); p.sparedCheck {
		r.unchecked = false
	}
	p.askCheck(r.checkFrom, r)
}

func (p *Planner) askCheck(now clock.Time, r *round) {
	if r.unchecked && now >= r.askCheckAt {
		p.wantedCheck = max(p.wantedCheck, r.checkFrom)
	}
}

// needsCheck is false if all the round's samples are taken by this server's own clock, and nothing else ages.
// A live value does, and so do a linked device's sample, an earlier instant and a query that its client is sending again.
func (p *Planner) needsCheck(r *round) bool {
	if p.NeedsNoCheck == nil || r.lane.use != evidence.Fresh || slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.Request.AgeMs > 0 }) {
		return true
	}
	return slices.ContainsFunc(r.lane.layouts, func(set *layout) bool {
		return set.onDemand || set.linked || slices.ContainsFunc(set.parts, func(part part) bool { return !p.NeedsNoCheck(part.station) })
	})
}

// checkAfterMove spares most rounds a second check. If the clock has stood still since the first, the new instant stands for
// an earlier true one, which is still after the queries came. That fails for a station's clock that was related anew since,
// and if only some of the stations stood still with this server.
func (p *Planner) checkAfterMove(r *round) {
	from := min(r.instant.At, p.store.RelatedAt)
	if p.mixesClocks(r) {
		from = r.instant.At
	}
	if from > r.checkFrom {
		p.awaitCheck(r, from)
	}
}

// mixesClocks reports whether a round has both stations that share this server's clock, and others.
func (p *Planner) mixesClocks(r *round) bool {
	has := func(shared bool) bool {
		return slices.ContainsFunc(r.lane.layouts, func(set *layout) bool {
			return slices.ContainsFunc(set.parts, func(part part) bool { return p.NeedsNoCheck(part.station) == shared })
		})
	}
	return p.NeedsNoCheck != nil && has(true) && has(false)
}

func (p *Planner) checkHasCome(r *round) bool { return r.unchecked && p.checked.At >= r.checkFrom }

// allowForCheck needs the round's check to have come. It reports whether that found more than the round had allowed for.
func (p *Planner) allowForCheck(r *round) (more bool) {
	allowed := r.instant.Hidden
	r.unchecked, r.instant.Hidden = false, max(allowed, p.checked.Hidden+r.doubt)
	return r.instant.Hidden > allowed
}

// takeCheck reports whether a round's check has just come.
func (p *Planner) takeCheck(now clock.Time, r *round) bool {
	if !p.checkHasCome(r) {
		p.askCheck(now, r)
		return false
	}
	if p.allowForCheck(r) || p.store.WidenedAt != r.widenedAt {
		for i := range r.groups {
			r.groups[i].planned = 0
			p.reader.readAll(now, r, &r.groups[i])
		}
	}
	return true
}

// refuseUnchecked gives the limits to the waiters that are out of time.
func (p *Planner) refuseUnchecked(now clock.Time, r *round) {
	p.dropOverdue(now, r, func(w *waiter) {
		if now >= w.LastBy {
			p.refuseUnsampled(now, w)
			return
		}
		p.fallBack(r, w, p.atLimits(now, w), now)
		w.BeginOvertime()
		w.fallbacks.Hurry()
	})
}
