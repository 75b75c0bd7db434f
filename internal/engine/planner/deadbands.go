package planner

import (
	"slices"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/interval"
)

// A sensor that is as narrow as its deadband is spent if it has been probed, and idle if it has been vouched for. That is chance,
// so a round that is about to refuse decides for them all. They block only if the reachable part would miss its goal with them in it.

// deadbands is how a group tallies such sensors.
type deadbands uint8

const (
	deadbandsAsHeard deadbands = iota
	deadbandsSpared
	deadbandsBlock
)

// weighsDeadbands is for a round that has no probe left to send. It reports whether a group must be tallied afresh, which is at most twice.
func (r *round) weighsDeadbands(g *group) bool {
	was, t := g.deadbands, &g.total
	switch {
	case !g.fed || was == deadbandsBlock || r.lane.Extreme && !r.lane.Ranked:
	case r.dealt != nil: // It knows only its own share's target, and a rank has none.
		if _, target := r.aim(g, 1); !r.lane.Ranked && t.Expected.Width() > target {
			g.deadbands = deadbandsBlock
		}
	case was == deadbandsAsHeard && 0 < t.Spent && t.Spent < t.Blockers:
		g.deadbands = deadbandsSpared
	case slices.ContainsFunc(r.goals(g), func(goal tally.Goal) bool { return !goal.MetWhereReachable(t) }):
		g.deadbands = deadbandsBlock
	}
	return g.deadbands != was
}

// sparesDeadband reports whether a sensor that is spent counts as idle.
func (g *group) sparesDeadband(s *prospect.Setting, a tally.Arithmetic, sensor int32, term interval.Interval) bool {
	return g.deadbands == deadbandsSpared && gainOfProbe(s, a, sensor, term) == 0
}

// asIfProbed takes a vouch for a reading, if the sensor's deadband would leave a reading no narrower.
func asIfProbed(s *prospect.Setting, a tally.Arithmetic, sensor int32, term interval.Interval, basis evidence.Basis) evidence.Basis {
	if basis == evidence.Vouched && gainOfProbe(s, a, sensor, term) == 0 {
		return evidence.Read
	}
	return basis
}
