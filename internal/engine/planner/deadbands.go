package planner

import (
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/interval"
)

// weighsDeadbands is for a round that has no probe left to send. It reports whether a group must be tallied afresh, which is at most twice.
func (r *round) weighsDeadbands(g *group) bool {
	was := g.deadbands
	if g.fed && r.dealt != nil {
		g.deadbands = r.dealt.target(g).Deadbands
	} else if g.fed {
		g.deadbands = was.Next(r.lane.Arithmetic, &g.total, r.goals(g))
	}
	return g.deadbands != was
}

// sparesDeadband reports whether a sensor that is spent counts as idle.
func (g *group) sparesDeadband(s *prospect.Setting, a tally.Arithmetic, sensor int32, term interval.Interval) bool {
	return g.deadbands == tally.DeadbandsSpared && gainOfProbe(s, a, sensor, term) == 0
}

// asIfProbed takes a vouch for a reading, if the sensor's deadband would leave a reading no narrower.
func asIfProbed(s *prospect.Setting, a tally.Arithmetic, sensor int32, term interval.Interval, basis evidence.Basis) evidence.Basis {
	if basis == evidence.Vouched && gainOfProbe(s, a, sensor, term) == 0 {
		return evidence.Read
	}
	return basis
}
