package planner

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
)

// Near a boundary between samples either may be current, so a sensor is no tighter than the hull of two readings. No probe
// helps with that. A few milliseconds later it is gone, and nearly all else that the round has gathered still applies.

// A round that has moved hastyMoves times may never find a clear instant. From then on it gathers all that it can of each, for its refusal.
const hastyMoves = 3

// mover finds a later instant for a round whose own is in the way. The planner moves it there after a barrier.
type mover struct {
	*shared
	reader *reader
}

// nearBoundary reports whether either of two samples may be current for a part at the given time.
func (m *mover) nearBoundary(r *round, part *part, at clock.Time) (view evidence.View, near bool) {
	view = m.store.View(part.sampleGroup, evidence.Instant{At: at, Hidden: r.instant.Hidden})
	return view, view.First != view.Last && m.store.SampleGroup(part.sampleGroup).Kind != wire.Live
}

// clearInstant is just after the round's own if an unsettled part is near a boundary then, and no part is at the later one.
// Among many stations every instant is near one, and the round moves only if that turns out to matter.
func (m *mover) clearInstant(r *round) clock.Time {
	next := r.instant.At
	for i := range r.groups {
		g := &r.groups[i]
		for _, tallies := range [...][]partTally{g.open, g.loose} {
			for j := range tallies {
				if m.spend(1); !tallies[j].unsure {
					continue
				}
				if view, near := m.nearBoundary(r, &g.parts[tallies[j].part], r.instant.At); near && view.Settled <= max(view.Began, r.instant.At.Add(evidence.Slack)) {
					next = max(next, prospect.PastBoundary(&view, r.lane.deadline))
				}
			}
		}
	}
	for i := 0; i < len(r.groups) && next > r.instant.At; i++ {
		for j := range r.groups[i].parts {
			m.spend(1)
			if view, near := m.nearBoundary(r, &r.groups[i].parts[j], next); near && prospect.PastBoundary(&view, r.lane.deadline) > next {
				return r.instant.At
			}
		}
	}
	return next
}

// mustMove sets a later instant, past their boundaries, if a group's spent sensors leave some waiter no room.
func (m *mover) mustMove(now clock.Time, r *round, g *group) bool {
	if t := &g.total; t.Spent > 0 && !r.moving() && r.moves < hastyMoves {
		if _, target := r.strictest(g, 1); t.InstantBlocks(r.lane.Arithmetic, target, false) {
			m.passSpent(now, r, g, false)
		}
	}
	return r.moving()
}

// onlyInstantBlocks reports whether some of a group's blockers are spent, and the rest have been read on demand in time.
func (m *mover) onlyInstantBlocks(now clock.Time, r *round, g *group) bool {
	t := &g.total
	if t.Spent == 0 || t.Spent == t.Blockers || !g.onDemand {
		return t.Spent > 0 && t.Spent == t.Blockers
	}
	if _, target := r.strictest(g, 1); t.InstantBlocks(r.lane.Arithmetic, target, true) {
		return true // A when-asked read counts only from its reply, so a round may need a move for each.
	}
	only := true
	m.reader.eachHeldUp(now, r, g, func(s *prospect.Setting, sensor int32, _ interval.Interval, o *prospect.Status) bool {
		have, _, _ := s.At(sensor)
		only = o.Prospect == prospect.Spent || o.Why == api.WhyTooSlow && s.WidensOn() && s.JustRead(sensor, have)
		return only
	})
	return only
}

// passSpent sets the next instant past the boundaries of a group's spent sensors. gathered says that the present one can get no tighter.
func (m *mover) passSpent(now clock.Time, r *round, g *group, gathered bool) {
	m.reader.eachBesideSpent(now, r, g, func(s *prospect.Setting, sensor int32, _ interval.Interval, o *prospect.Status) bool {
		if view := s.View.Of(sensor); o.Prospect == prospect.Spent && s.Instant.At < s.Station.JumpedAt() {
			r.moveTo(s.Station.JumpedAt())
		} else if from := view.ReadCountsFrom(sensor); o.Prospect == prospect.Spent && from > s.Instant.At {
			r.moveTo(from)
		} else if later := view.SinceNewestReport(sensor); o.Prospect == prospect.Spent && s.Use == evidence.AtStill && later > s.Instant.At {
			r.moveTo(later) // Unlike the present, that is the same instant for every round that the report is in the way of.
		} else if o.Prospect == prospect.Spent && view.First != view.Last && s.SettlesInTime(&view, gathered) {
			r.moveTo(s.NextClear(sensor, &view))
		} else if o.Prospect == prospect.Spent && s.Use == evidence.Fresh && view.First == view.Last {
			if _, basis, _ := s.At(sensor); basis == evidence.Missing {
				r.moveTo(min(now, view.SinceLatest(sensor))) // A row that answers a probe may begin after the sample that was asked for.
			}
		}
		return true
	})
}

// move gives a round its next instant, once a barrier has passed that, and reports whether it did.
func (p *Planner) move(now clock.Time, r *round) bool {
	if r.nextInstant > p.confirmed.At {
		if now >= r.nextInstant {
			p.Out.Confirm()
		}
		return false
	}
	r.nextInstant = p.midSample(r.lane, r.waiters, r.nextInstant)
	r.instant = evidence.Instant{At: r.nextInstant, Hidden: max(r.instant.Hidden, p.likelyHidden())}
	r.moves++
	p.checkAfterMove(r)
	for i := range r.groups {
		g := &r.groups[i]
		g.planned, g.holdUntil = 0, r.instant.At
		p.reader.readAll(now, r, g)
	}
	return true
}

// moveTo sets the next instant, unless it is later already. A coordinator's round only proposes it, since all partitions must move together.
func (r *round) moveTo(next clock.Time) {
	if r.dealt != nil {
		r.dealt.proposed = max(r.dealt.proposed, next)
	} else {
		r.nextInstant = max(r.nextInstant, next)
	}
}

func (r *round) moving() bool { return r.nextInstant > r.instant.At }
