package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
)

// group is a round's running tally of one set. Evidence about a fixed instant only tightens, so a part
// that awaits nothing is folded in once and not read again, unless the round has to probe.
type group struct {
	*layout
	index int
	// settled is nil unless the question is a hot count.
	settled []settledPart
	// exact is the parts that no probe could tighten, and rested those listed in loose.
	exact, rested tally
	loose         []int32
	open          []openPart
	total         tally

	// planned is the expected width for which the last plan could do no more, or zero.
	planned float64
	plans   int
	// holdUntil is how long to wait for this round's probes before planning again.
	holdUntil clock.Time
}

type openPart struct {
	part int32
	partTally
}

// read returns a part's tally, from the lane's store of them if that still stands. It may use scratch.
func (e *Engine) read(now clock.Time, r *round, g *group, index int32, scratch *partTally) *partTally {
	if r.lane.kept != nil {
		kept := &r.lane.kept[g.index][index]
		if kept.ends == 0 || r.instant >= kept.instant {
			if r.instant < kept.ends && kept.ends != 0 && kept.revision == e.revisions[kept.station] && now < kept.changes {
				e.unbilled += keptWork
				return kept
			}
			scratch = kept
		}
	}
	e.tallyPart(now, r, g, index, scratch)
	return scratch
}

// file reads a part and puts it where it belongs.
func (e *Engine) file(now clock.Time, r *round, g *group, index int32, scratch *partTally) {
	switch t := e.read(now, r, g, index, scratch); {
	case t.waiting():
		g.open = append(g.open, openPart{index, *t})
	case t.exact():
		g.exact.proven, g.exact.magnitude = r.lane.join(g.exact.proven, t.proven), g.exact.magnitude+t.magnitude
	default:
		g.loose = append(g.loose, index)
		r.lane.add(&g.rested, &t.tally)
	}
}

// readAll tallies the group afresh.
func (e *Engine) readAll(now clock.Time, r *round, g *group) {
	g.exact, g.rested, g.loose, g.open = r.lane.empty(), r.lane.empty(), g.loose[:0], g.open[:0]
	var scratch partTally
	count, settled := 0, g.settled
	for i := range g.parts {
		if i < len(settled) && settled[i].unsettled == 0 && e.stands(&settled[i], r) {
			count += int(settled[i].count)
		} else {
			e.file(now, r, g, int32(i), &scratch)
		}
	}
	if settled != nil {
		e.unbilled += time.Duration(len(settled)) * glanceWork
		g.exact.proven = r.lane.join(g.exact.proven, interval.Point(float64(count)))
	}
	g.sum(r.lane.arithmetic)
}

// readLoose tallies afresh all that a probe, from any round, could have tightened.
func (e *Engine) readLoose(now clock.Time, r *round, g *group) {
	parts := g.loose
	for i := range g.open {
		parts = append(parts, g.open[i].part)
	}
	g.rested, g.loose, g.open = r.lane.empty(), parts[:0], g.open[:0]
	var scratch partTally
	for _, index := range parts {
		e.file(now, r, g, index, &scratch)
	}
	g.sum(r.lane.arithmetic)
}

// readOpen brings the parts that await something up to date, and reports whether any had changed.
func (e *Engine) readOpen(now clock.Time, r *round, g *group) (changed bool) {
	var scratch partTally
	open := g.open
	g.open = g.open[:0]
	e.unbilled += time.Duration(len(open)) * keptWork
	for i := range open {
		if p := &open[i]; p.revision != e.revisions[p.station] || now >= p.changes {
			e.file(now, r, g, p.part, &scratch)
			changed = true
		} else if len(g.open) == i {
			g.open = open[:i+1]
		} else {
			g.open = append(g.open, *p)
		}
	}
	if changed {
		g.sum(r.lane.arithmetic)
	}
	return changed
}

func (g *group) sum(a arithmetic) {
	g.exact.expected = g.exact.proven
	g.total = g.exact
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
func (g *group) exactly() bool { return len(g.loose) == 0 && len(g.open) == 0 }

// eachUnsettled visits the sensors whose terms are not exact, while visit returns true.
func (e *Engine) eachUnsettled(now clock.Time, r *round, g *group, visit func(*setting, int32, interval.Interval, *outlook) bool) {
	var s setting
	var o outlook
	for i := range len(g.loose) + len(g.open) {
		var p *part
		if i < len(g.loose) {
			p = &g.parts[g.loose[i]]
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
