package planner

import (
	"math/bits"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// eachSensor visits every sensor of a group.
func (rd *reader) eachSensor(now clock.Time, r *round, g *group, visit func(s *prospect.Setting, sensor int32)) {
	rd.eachSensorAt(now, r, g, 1, visit)
}

// eachSensorAt is eachSensor for visits that each take as long as reading so many sensors.
func (rd *reader) eachSensorAt(now clock.Time, r *round, g *group, work int, visit func(s *prospect.Setting, sensor int32)) {
	var s prospect.Setting
	for i := range g.parts {
		rd.spend(work * g.parts[i].work())
		s.Set(rd.store, now, r.outlook(), g.parts[i].sampleGroup)
		for _, sensor := range g.members[g.parts[i].first:g.parts[i].end] {
			visit(&s, sensor)
		}
	}
}

// listed is the evidence about one sensor as it was tallied. A reply's lists come from these, so that they add up to its
// bounds whatever frames have come since.
type listed struct {
	have        interval.Interval
	incarnation uint64
	seq         uint32
	basis       evidence.Basis
}

func (rd *reader) list(now clock.Time, r *round, g *group, part *part) {
	var s prospect.Setting
	s.Set(rd.store, now, r.outlook(), part.sampleGroup)
	for i := part.first; i < part.end; i++ {
		var one listed
		if one.have, one.basis, one.seq = s.At(g.members[i]); one.seq != 0 {
			one.incarnation = s.Station.Incarnation
		}
		g.listed[i] = one
	}
}

// eachListed is eachSensor for a detailed lane.
func (rd *reader) eachListed(now clock.Time, r *round, g *group, visit func(s *prospect.Setting, sensor int32, one listed)) {
	rest := g.listed
	rd.eachSensor(now, r, g, func(s *prospect.Setting, sensor int32) {
		visit(s, sensor, rest[0])
		rest = rest[1:]
	})
}

// visitor is given a sensor whose term is not exact, and returns false to be given no more.
type visitor func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool

// partMembers is some members of a part.
type partMembers struct {
	part    int32
	members memberMask
}

// eachUnsettled visits the sensors whose terms are not exact.
func (rd *reader) eachUnsettled(now clock.Time, r *round, g *group, visit visitor) {
	rd.visitParts(now, r, g, unsettledParts(rd.visited[:0], g), visit)
}

func unsettledParts(parts []partMembers, g *group) []partMembers {
	for i := range g.idle {
		parts = append(parts, partMembers{g.idle[i].part, g.idle[i].unsettled})
	}
	return appendParts(parts, g, func(t *partTally) memberMask { return t.unsettled })
}

// eachHeldUp visits those that blocked, or were awaited, when they were last read.
func (rd *reader) eachHeldUp(now clock.Time, r *round, g *group, visit visitor) {
	rd.visitParts(now, r, g, appendParts(rd.visited[:0], g, heldUp), visit)
}

// eachBesideSpent is eachHeldUp for only the parts that have a spent sensor.
func (rd *reader) eachBesideSpent(now clock.Time, r *round, g *group, visit visitor) {
	rd.visitParts(now, r, g, appendParts(rd.visited[:0], g, func(t *partTally) memberMask {
		if t.Spent == 0 {
			return 0
		}
		return t.heldUp
	}), visit)
}

func heldUp(t *partTally) memberMask { return t.heldUp }

func appendParts(parts []partMembers, g *group, wanted func(*partTally) memberMask) []partMembers {
	for _, tallies := range [...][]partTally{g.loose, g.open} {
		for i := range tallies {
			if members := wanted(&tallies[i]); members != 0 {
				parts = append(parts, partMembers{tallies[i].part, members})
			}
		}
	}
	return parts
}

// visitParts reports whether the visitor would take more.
func (rd *reader) visitParts(now clock.Time, r *round, g *group, parts []partMembers, visit visitor) (more bool) {
	rd.visited = parts
	return rd.visitMembers(now, r, g, parts, false, visit)
}

// visitMembers skips those whose terms have become exact since they were tallied, unless all are wanted.
func (rd *reader) visitMembers(now clock.Time, r *round, g *group, parts []partMembers, all bool, visit visitor) (more bool) {
	var s prospect.Setting
	var o prospect.Status
	for i := range parts {
		if i+1 < len(parts) {
			rd.prefetchMembers(g, parts[i+1])
		}
		part := &g.parts[parts[i].part]
		rd.spend(part.work())
		s.Set(rd.store, now, r.outlook(), part.sampleGroup)
		for rest := parts[i].members; rest != 0; rest &= rest - 1 {
			sensor := g.members[int(part.first)+bits.TrailingZeros32(rest)]
			have, basis, _ := s.At(sensor)
			if term := r.lane.Term(sensor, have); all || term.Lo != term.Hi {
				if g.deadbands == tally.DeadbandsBlock {
					basis = asIfProbed(&s, r.lane.Arithmetic, sensor, term, basis)
				}
				if o = s.Status(sensor, have, basis); !visit(&s, sensor, term, &o) {
					return false
				}
			}
		}
	}
	return true
}
