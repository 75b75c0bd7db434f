package planner

import (
	"halden.example/bracket/internal/engine/cover"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// As a fault ends, its sensors are heard one by one, and each round passes through a state in which a probe of all the
// others would just do. Probing the blockers themselves is then far cheaper.

// probeReturning probes the blockers that may be back, if that costs less than a plan which makes up for them. It reports whether it did.
func (tg *tightener) probeReturning(now clock.Time, r *round, g *group, payer *waiter, plan []cover.Candidate) bool {
	if !tg.store.Recovering(now) || r.lane.Extreme || g.total.Blockers == g.total.Spent || payer.account != nil || r.instant.At > now {
		return false
	}
	var probes []cover.Candidate
	tg.reader.eachHeldUp(now, r, g, func(s *prospect.Setting, sensor int32, _ interval.Interval, o *prospect.Status) bool {
		if s.MayBeBack(sensor, o) && tg.prober.hasRoom(now, sensor, false) {
			probes = append(probes, cover.Candidate{Sensor: sensor})
		}
		return len(probes) < urgentProbes
	})
	if tg.prober.costOf(probes) >= tg.prober.costOf(plan) {
		return false
	}
	return tg.probeBlockers(now, r, g, payer, probes)
}
