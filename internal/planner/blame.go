package planner

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/interval"
)

// blockers returns the part of a refusal that says what was in the way. Nothing was, in the groups that are answered.
func (p *replier) blockers(groups []api.Group) *api.Reply {
	if p.blame != nil && slices.EqualFunc(groups, p.blamed, func(x, y api.Group) bool { return x.Status == y.Status }) {
		return p.blame
	}
	p.blamed = groups
	r, a := p.round, p.round.lane.arithmetic
	p.blame = &api.Reply{Reason: api.TooSlow}
	for i := 0; i < len(r.groups) && len(p.blame.Blockers) < api.MaxBlockers; i++ {
		if groups != nil && groups[i].Status == api.Answer {
			continue
		}
		g := &r.groups[i]
		p.eachHeldUp(p.now, r, g, func(s *setting, sensor int32, term interval.Interval, o *status) bool {
			// What is still on its way at the deadline has blocked too.
			if (o.blocks() || a.expected(sensor, term, o) != term) && (!a.extreme || term.Lo < g.total.proven.Hi) {
				p.blameSensor(s, sensor, o)
			}
			return len(p.blame.Blockers) < api.MaxBlockers
		})
		if g.total.unreachable > 0 && len(p.blame.Blockers) > 0 {
			p.blame.Reason = api.Unreachable
		}
		if n := len(g.members) - int(g.total.blockers+g.total.awaitedSensors); n > 0 && !a.question.Grouped {
			bounds := a.result(g.total.proven, g.total.magnitude, n)
			p.blame.Reachable = &api.Reachable{Sensors: n, Low: bounds.Lo, High: bounds.Hi}
		}
	}
	return p.blame
}

func (p *replier) blameSensor(s *setting, sensor int32, o *status) {
	blame := p.blame
	// A silent sensor is only late until it counts as unreachable.
	if o.why == api.WhyBadReading || o.unreachable(s.now) {
		blame.Reason = api.Unreachable
	}
	row := &p.store.Inventory.Sensors[sensor]
	blame.Blockers = append(blame.Blockers, row.ID)
	at := slices.IndexFunc(blame.BlockedStations, func(b api.BlockedStation) bool { return b.Station == row.Station })
	if at < 0 {
		at = len(blame.BlockedStations)
		blame.BlockedStations = append(blame.BlockedStations, api.BlockedStation{Station: row.Station})
	}
	station := &blame.BlockedStations[at]
	station.Sensors = append(station.Sensors, row.ID)
	if o.blocks() {
		station.SilentMs = max(station.SilentMs, s.now.Sub(o.silentSince).Milliseconds())
	}
}

// troubled counts the question's unreachable sensors, whether or not they block, and names those that are out of range.
func (p *replier) troubled() *api.Reply {
	if p.trouble != nil {
		return p.trouble
	}
	p.trouble = new(api.Reply)
	t := p.store.Trouble(p.now)
	for i := range p.round.groups {
		g, listed := &p.round.groups[i], 0
		for _, part := range g.parts {
			if !t.Stations[part.station] {
				continue
			}
			for _, sensor := range g.members[part.first:part.end] {
				if t.Sensors[sensor].Unreachable {
					listed++
				}
				if t.Sensors[sensor].OutOfRange && len(p.trouble.OutOfRange) < api.MaxBlockers {
					p.trouble.OutOfRange = append(p.trouble.OutOfRange, p.store.Inventory.Sensors[sensor].ID)
				}
			}
		}
		p.trouble.Unreachable += max(listed, int(g.total.unreachable))
	}
	return p.trouble
}
