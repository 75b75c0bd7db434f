package planner

import (
	"math"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/interval"
)

// blockers returns the part of a refusal that says what was in the way. Nothing was, in the groups that are answered.
func (p *replier) blockers(w *waiter, groups []api.Group) *tally.Blame {
	// Unheard sensors block only some verdicts.
	allHeard := !slices.ContainsFunc(p.round.unheard, func(u tally.Unheard) bool { return u.Sensors > 0 })
	if p.blame != nil && allHeard && tally.AnsweredAlike(groups, p.blamed) {
		return p.blame
	}
	p.blame, p.blamed = new(tally.Blame), groups
	for i := range p.round.groups {
		if groups == nil || groups[i].Status != api.Answer {
			var unheard []tally.Blocker
			if w.withholds(p.round, &p.round.groups[i]) {
				unheard = p.round.unheard[i].Named
			}
			p.blameGroup(&p.round.groups[i], math.Inf(1), unheard)
		}
	}
	return p.blame
}

// reportBlockers is for a report, whose groups together name no more than a reply could.
func (p *replier) reportBlockers(g *group, ceiling float64, report *deal.Group) {
	if p.found = nil; p.blame == nil {
		p.blame, p.spent = new(tally.Blame), new(tally.Blame)
	}
	report.Unprobed = !p.blameGroup(g, ceiling, nil)
	report.Blockers, p.found = p.found, nil
	named := p.blame
	if report.Unprobed && g.total.Spent > 0 {
		named = p.spent
		p.blameParts(named, g, ceiling, appendParts(p.reader.visited[:0], g, heldUp))
		report.Spent = p.found
	}
	if named.HasRoom() {
		report.NamedBelow = ceiling
	}
}

// blameGroup reports whether some sensors held a group up. One that is above a min's ceiling does not matter.
func (p *replier) blameGroup(g *group, ceiling float64, unheard []tally.Blocker) bool {
	if t := &g.total; unheard == nil && g.fed && t.Spent > 0 && t.Blockers+t.AwaitedSensors == t.Spent && !p.blame.Full() && p.blameDeadbands(g, ceiling) {
		return false
	}
	return p.blame.AddSet(p.round.lane.Arithmetic, g.index, &g.total, g.reachable, unheard, func(unprobed bool) {
		if unprobed {
			p.blameParts(p.blame, g, ceiling, unsettledParts(p.reader.visited[:0], g))
		} else {
			p.blameParts(p.blame, g, ceiling, appendParts(p.reader.visited[:0], g, heldUp))
		}
	})
}

// blameDeadbands is for a group whose only blockers have told all they can. Which sensors were probed is then chance,
// so it names all whose deadbands widen the result as well. It reports whether it has named any.
// If those are just the blockers it names none, since the refusal can then have a reachable part. Only a coordinator can tell that of a dealt round.
func (p *replier) blameDeadbands(g *group, ceiling float64) bool {
	var parts []partMembers
	a, found, differs := p.round.lane.Arithmetic, false, p.round.dealt != nil
	if a.Extreme {
		ceiling = min(ceiling, g.total.Known(a).Hi)
	}
	for _, part := range unsettledParts(nil, g) {
		named, members := partMembers{part: part.part}, g.members[g.parts[part.part].first:]
		p.reader.visitMembers(p.now, p.round, g, []partMembers{part}, false, func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool {
			banded := p.store.Sensor(sensor).Deadband(s.SampleGroup) > 0
			isNamed := term.Lo < ceiling && (banded || o.Blocks())
			if isNamed {
				named.members, found = named.members|1<<slices.Index(members, sensor), found || banded
			}
			differs = differs || isNamed != (o.Blocks() && g.total.Matters(a, term.Lo))
			return true
		})
		if named.members != 0 {
			parts = append(parts, named)
		}
		if len(parts) >= api.MaxBlockers {
			break
		}
	}
	if found = found && differs; found {
		p.blameParts(p.blame, g, ceiling, parts)
	}
	return found
}

// blameParts names the given members, as far as they matter. What is still on its way at the deadline has blocked too.
// When the list of sensors is full it goes on with the first of each further station. Otherwise one large station would seem to block alone.
func (p *replier) blameParts(blame *tally.Blame, g *group, ceiling float64, parts []partMembers) {
	a := p.round.lane.Arithmetic
	visit := func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool {
		if g.total.Matters(a, term.Lo) && term.Lo < ceiling {
			p.blameSensor(blame, s, sensor, term, o)
			return blame.HasRoom()
		}
		return true
	}
	for i, listed := 0, int32(-1); i < len(parts) && !blame.Full(); i++ {
		station := g.parts[parts[i].part].station
		if !blame.HasRoom() && (station == listed || blame.Lists(p.store.Inventory.Stations[station].Name)) {
			listed = station
			continue
		}
		// One that was heard while the step paused is still missing from the reachable part.
		p.reader.visitMembers(p.now, p.round, g, parts[i:i+1], true, visit)
	}
	p.reader.visited = parts
}

func (p *replier) blameSensor(blame *tally.Blame, s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) {
	row := p.store.Inventory.At(sensor)
	// A silent sensor is only late until it counts as unreachable.
	b := tally.Blocker{Sensor: row.ID, Station: row.Station, Lowest: term.Lo, Unreachable: o.Why == api.WhyBadReading || o.Unreachable(s.Now)}
	if o.Blocks() {
		b.SilentMs = s.Now.Sub(o.SilentSince).Milliseconds()
	}
	if blame.Add(&b); p.round.dealt != nil {
		p.found = append(p.found, b)
	}
}

// troubled counts the question's unreachable sensors, whether or not they block, and names those that are out of range.
func (p *replier) troubled() *api.Reply {
	if p.trouble != nil {
		return p.trouble
	}
	p.trouble, p.unreachable = new(api.Reply), make([]int, len(p.round.groups))
	for i := range p.round.groups {
		g, listed := &p.round.groups[i], 0
		for _, index := range p.reader.troubledParts(g.layout) {
			part := &g.parts[index]
			p.spend(1)
			t := p.store.TroubleAt(p.tickedAt, part.station)
			if t == nil {
				continue
			}
			for _, sensor := range g.members[part.first:part.end] {
				if t.Of(sensor).Unreachable {
					listed++
				}
				if t.Of(sensor).OutOfRange && len(p.trouble.OutOfRange) < api.MaxBlockers {
					p.trouble.OutOfRange = append(p.trouble.OutOfRange, p.store.Inventory.ID(sensor))
				}
			}
		}
		p.unreachable[i] = max(listed, int(g.total.Unreachable))
		p.trouble.Unreachable += p.unreachable[i]
	}
	return p.trouble
}
