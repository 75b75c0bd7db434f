package planner

import (
	"math/bits"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
)

// eachSensor visits every sensor of a group.
func (p *Planner) eachSensor(now clock.Time, r *round, g *group, visit func(s *setting, sensor int32)) {
	var s setting
	for i := range g.parts {
		s.set(p, now, r, g.parts[i].sampleGroup)
		for _, sensor := range g.members[g.parts[i].first:g.parts[i].end] {
			visit(&s, sensor)
		}
	}
}

// visitor is given a sensor whose term is not exact, and returns false to be given no more.
type visitor func(s *setting, sensor int32, term interval.Interval, o *status) bool

// eachUnsettled visits the sensors whose terms are not exact.
func (p *Planner) eachUnsettled(now clock.Time, r *round, g *group, visit visitor) {
	parts := p.visited[:0]
	for i := range g.idle {
		parts = append(parts, &g.idle[i].partRead)
	}
	p.visitParts(now, r, g, appendParts(parts, g, func(*tally) bool { return true }), visit)
}

// eachHeldUp visits at least those that blocked, or were awaited, when they were last read.
func (p *Planner) eachHeldUp(now clock.Time, r *round, g *group, visit visitor) {
	p.visitParts(now, r, g, appendParts(p.visited[:0], g, func(t *tally) bool { return t.blockers+t.awaitedSensors > 0 }), visit)
}

func appendParts(parts []*partRead, g *group, wanted func(*tally) bool) []*partRead {
	for _, tallies := range [...][]partTally{g.loose, g.open} {
		for i := range tallies {
			if wanted(&tallies[i].tally) {
				parts = append(parts, &tallies[i].partRead)
			}
		}
	}
	return parts
}

func (p *Planner) visitParts(now clock.Time, r *round, g *group, parts []*partRead, visit visitor) {
	p.visited = parts
	defer clear(parts)
	var s setting
	var o status
	for i := range parts {
		if i+1 < len(parts) {
			p.prefetchUnsettled(g, parts[i+1])
		}
		part := &g.parts[parts[i].part]
		s.set(p, now, r, part.sampleGroup)
		for rest := parts[i].unsettled; rest != 0; rest &= rest - 1 {
			sensor := g.members[int(part.first)+bits.TrailingZeros32(rest)]
			have, basis, _ := s.view.At(sensor)
			if term := r.lane.term(sensor, have); term.Lo != term.Hi {
				if o = s.status(sensor, have, basis); !visit(&s, sensor, term, &o) {
					return
				}
			}
		}
	}
}
