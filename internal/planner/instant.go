package planner

import (
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/wire"
)

// Near a boundary between samples either may be current, so a sensor is no tighter than the hull of two readings. No probe
// helps with that. A few milliseconds later it is gone, and nearly all else that the round has gathered still applies.

// pastBoundary is the first instant at which a view's last sample has surely begun.
func pastBoundary(view *evidence.View, instant clock.Time) clock.Time {
	return clock.NoLater(instant, view.Began.Sub(instant)) + 1
}

// clearInstant is the first instant that is near no boundary of the round's sensors, or its own if none comes soon.
func (p *Planner) clearInstant(r *round) clock.Time {
	at, latest := r.instant, r.instant.At.Add(evidence.Slack)
	for moved := true; moved; {
		moved = false
		for i := range r.groups {
			for _, part := range r.groups[i].parts {
				if view := p.store.View(part.bank, at); view.First != view.Last && p.store.Banks[part.bank].Kind != wire.Live {
					if at.At, moved = pastBoundary(&view, at.At), true; at.At > latest {
						return r.instant.At
					}
				}
			}
		}
	}
	return at.At
}

// pastSpent is the first instant at which none of a group's spent sensors is near its boundary.
func (p *Planner) pastSpent(now clock.Time, r *round, g *group) clock.Time {
	past := r.instant.At
	p.eachUnsettled(now, r, g, func(s *setting, _ int32, _ interval.Interval, o *status) bool {
		if o.prospect == spent && s.view.First != s.view.Last {
			past = max(past, pastBoundary(&s.view, s.instant))
		}
		return true
	})
	return past
}

// move gives a round its next instant, once a barrier has passed that, and reports whether it did.
func (p *Planner) move(now clock.Time, r *round) bool {
	if r.nextInstant > p.confirmed.At {
		if now >= r.nextInstant {
			p.Out.Confirm()
		}
		return false
	}
	r.instant = evidence.Instant{At: r.nextInstant, Hidden: max(r.instant.Hidden, p.confirmed.Hidden)}
	for i := range r.groups {
		g := &r.groups[i]
		g.planned, g.holdUntil = 0, r.instant.At
		p.readAll(now, r, g)
	}
	return true
}

func (r *round) moving() bool { return r.nextInstant > r.instant.At }
