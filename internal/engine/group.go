package engine

import (
	"math/bits"
	"slices"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/fetch"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// group is a round's running tally of one set. Evidence about a fixed instant only tightens, so a part
// that awaits nothing is not read again, unless the round has to probe.
type group struct {
	*layout
	index int
	// roll is nil unless the question is a hot count, and kept unless it is any other hot one.
	roll *roll
	kept []partTally
	filing
	// rested is the sum of the parts that await nothing, but that a probe could tighten. They are in loose,
	// unless skimmed is set: most rounds never need them again.
	rested, total tally
	skimmed       bool

	// decimals is nil unless some waiter needs the sum without rounding.
	decimals *query.DecimalSum

	// planned is how far the last plan left the expected width from its target, when it could do no more. Otherwise it is zero.
	planned float64
	plans   int
	// holdUntil is how long to wait for the evidence on its way before planning again.
	holdUntil clock.Time
}

// readAll tallies the group afresh.
func (e *Engine) readAll(now clock.Time, r *round, g *group) {
	a := r.lane.arithmetic
	g.reset(a)
	r.shard.unread, g.rested, g.skimmed = r.shard.unread[:0], a.empty(), false
	switch {
	case g.roll != nil && r.instant >= g.roll.newest:
		g.exact.proven = interval.Point(float64(e.callRoll(r, g)))
	case g.kept != nil && now == r.instant:
		e.skim(now, r, g)
	default:
		for i := range g.parts {
			r.shard.unread = append(r.shard.unread, int32(i))
		}
	}
	e.fileUnread(now, r, g, 0)
}

// skim adds up the kept tallies that are loose and still stand, and lists the other parts as unread.
func (e *Engine) skim(now clock.Time, r *round, g *group) {
	a, sum, kept := r.lane.arithmetic, &g.rested, g.kept
	for i := range kept {
		fetch.Value(&kept[i].ends)
	}
	for i := range kept {
		if t := &kept[i]; t.plain && now < t.ends && e.unchanged(now, t) {
			sum.proven, sum.magnitude, g.skimmed = a.join(sum.proven, t.proven), sum.magnitude+t.magnitude, true
		} else {
			r.shard.unread = append(r.shard.unread, int32(i))
		}
	}
	sum.expected = sum.proven
}

// readLoose brings up to date all that a probe, from any round, could have tightened.
func (e *Engine) readLoose(now clock.Time, r *round, g *group) {
	if g.skimmed {
		e.readAll(now, r, g)
		return
	}
	r.shard.unread, g.rested = r.shard.unread[:0], r.lane.empty()
	g.loose, g.open = e.withoutChanged(now, r, g.loose), e.withoutChanged(now, r, g.open)
	e.fileUnread(now, r, g, 0)
}

// readOpen brings the parts that await something up to date, and reports whether any had changed.
func (e *Engine) readOpen(now clock.Time, r *round, g *group) (changed bool) {
	r.shard.unread = r.shard.unread[:0]
	g.open = e.withoutChanged(now, r, g.open)
	if len(r.shard.unread) == 0 {
		return false
	}
	e.fileUnread(now, r, g, len(g.loose))
	return true
}

// withoutChanged moves the parts whose tallies no longer stand to the unread.
func (e *Engine) withoutChanged(now clock.Time, r *round, parts []filedPart) []filedPart {
	for i := 0; i < len(parts); {
		if p := &parts[i]; e.unchanged(now, &p.partTally) {
			i++
		} else {
			r.shard.unread = append(r.shard.unread, p.part)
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
	g.total = g.exact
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

// inexact lists some members of some parts, among which is every sensor whose term is not exact.
func (g *group) inexact(readings []reading) []reading {
	if g.skimmed {
		for i := range g.parts {
			readings = append(readings, reading{int32(i), g.parts[i].everyone()})
		}
		return readings
	}
	for _, filed := range [...][]filedPart{g.loose, g.open} {
		for i := range filed {
			readings = append(readings, reading{filed[i].part, filed[i].unsettled})
		}
	}
	return readings
}

// eachUnsettled visits the sensors whose terms are not exact, while visit returns true.
func (e *Engine) eachUnsettled(now clock.Time, r *round, g *group, visit func(*setting, int32, interval.Interval, *outlook) bool) {
	var s setting
	var o outlook
	e.readings = g.inexact(e.readings[:0])
	for batch := range slices.Chunk(e.readings, fetchBatch) {
		for _, reading := range batch {
			fetch.Value(&g.parts[reading.part])
		}
		e.fetchReadings(r, g, batch, true)
		for _, reading := range batch {
			p := &g.parts[reading.part]
			s.set(e, now, r, p.bank)
			for rest := reading.members; rest != 0; rest &= rest - 1 {
				sensor := g.members[int(p.first)+bits.TrailingZeros32(rest)]
				have, basis, _ := s.view.At(sensor)
				if term := r.lane.term(have); term.Lo != term.Hi {
					if o = s.outlook(sensor, have, basis); !visit(&s, sensor, term, &o) {
						return
					}
				}
			}
		}
	}
}
