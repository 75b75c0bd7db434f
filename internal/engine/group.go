package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/interval"
)

// group is a round's running tally of one set. Evidence about a fixed instant only tightens, so a part
// that awaits nothing is not read again, unless the round has to probe.
type group struct {
	*layout
	index int
	// sketch is nil unless the question is a count, and settled unless it is a hot one.
	sketch  *sketch
	settled []settledPart
	filing
	// rested is the sum of loose.
	rested, total tally
	// glanced says that total comes from a glance, and that nothing is filed.
	glanced bool

	// The evidence at the round's instant is read again for an exact sum, which is then kept.
	store        *evidence.Store
	instant      clock.Time
	nearestValue float64
	nearestKnown bool

	// planned is the expected width for which the last plan could do no more, or zero.
	planned float64
	plans   int
	// holdUntil is how long to wait for this round's probes before planning again.
	holdUntil clock.Time
}

// readAll tallies the group afresh.
func (e *Engine) readAll(now clock.Time, r *round, g *group) {
	g.reset(r.lane.arithmetic)
	count, settled, unread := 0, g.settled, e.unread[:0]
	for i := range g.parts {
		if i < len(settled) && settled[i].unsettled == 0 && e.stands(&settled[i], r) {
			count += int(settled[i].count)
		} else {
			unread = append(unread, int32(i))
		}
	}
	if settled != nil {
		e.unbilled += time.Duration(len(settled)) * glanceWork
		g.exact.proven = interval.Point(float64(count))
	}
	e.unread, g.rested = unread, r.lane.empty()
	e.fileUnread(now, r, g, 0)
}

// readLoose brings up to date all that a probe, from any round, could have tightened.
func (e *Engine) readLoose(now clock.Time, r *round, g *group) {
	e.unread, g.rested = e.unread[:0], r.lane.empty()
	g.loose, g.open = e.withoutChanged(now, g.loose), e.withoutChanged(now, g.open)
	e.fileUnread(now, r, g, 0)
}

// readOpen brings the parts that await something up to date, and reports whether any had changed.
func (e *Engine) readOpen(now clock.Time, r *round, g *group) (changed bool) {
	e.unread = e.unread[:0]
	if g.open = e.withoutChanged(now, g.open); len(e.unread) == 0 {
		return false
	}
	e.fileUnread(now, r, g, len(g.loose))
	return true
}

// withoutChanged moves the parts whose tallies no longer stand to e.unread.
func (e *Engine) withoutChanged(now clock.Time, parts []filedPart) []filedPart {
	e.unbilled += time.Duration(len(parts)) * keptWork
	for i := 0; i < len(parts); {
		if p := &parts[i]; p.revision == e.revisions[p.station] && now < p.changes {
			i++
		} else {
			e.unread = append(e.unread, p.part)
			*p, parts = parts[len(parts)-1], parts[:len(parts)-1]
		}
	}
	return parts
}

// sum adds up the group. The first rested of its loose parts are in g.rested already.
func (g *group) sum(a arithmetic, rested int) {
	for i := rested; i < len(g.loose); i++ {
		a.add(&g.rested, &g.loose[i].tally)
	}
	g.total, g.glanced = g.exact, false
	g.total.expected = g.exact.proven
	a.add(&g.total, &g.rested)
	for i := range g.open {
		a.add(&g.total, &g.open[i].tally)
	}
}

// proven is the interval that the evidence proves.
func (g *group) proven(a arithmetic) interval.Interval {
	return a.result(g.total.known(a), g.total.magnitude, len(g.members))
}

// exactly reports whether only rounding keeps the proven interval from being a point.
func (g *group) exactly() bool { return !g.glanced && len(g.loose) == 0 && len(g.open) == 0 }

// eachUnsettled visits the sensors whose terms are not exact, while visit returns true.
func (e *Engine) eachUnsettled(now clock.Time, r *round, g *group, visit func(*setting, int32, interval.Interval, *outlook) bool) {
	var s setting
	var o outlook
	for i := range len(g.loose) + len(g.open) {
		var p *part
		if i < len(g.loose) {
			p = &g.parts[g.loose[i].part]
		} else {
			p = &g.parts[g.open[i-len(g.loose)].part]
		}
		s.set(e, now, r, p.bank)
		e.unbilled += partWork + time.Duration(p.end-p.first)*sensorWork
		for _, sensor := range g.members[p.first:p.end] {
			have, basis, _ := s.view.At(sensor)
			if term := r.lane.term(have); term.Lo != term.Hi {
				e.unbilled += outlookWork
				if o = s.outlook(sensor, have, basis); !visit(&s, sensor, term, &o) {
					return
				}
			}
		}
	}
}
