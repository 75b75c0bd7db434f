package planner

import (
	"math"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// A sensor that is too slow for a deadline may still be heard by luck, and asking its station would bring that news sooner.
// But among many such sensors some are nearly always missing, and the news of the others changes nothing.

// Stations are asked about them only while an answer has more than leastHope.
const leastHope = 0.01

// askLongShots reports whether it has asked any station.
func (tg *tightener) askLongShots(now clock.Time, r *round, g *group) bool {
	present := blockage{g.total.Blockers, g.total.Blocked}
	if present == g.forlorn || !slices.ContainsFunc(g.open, func(t partTally) bool { return t.longShot }) {
		return false
	}
	if tg.chooser.hope(now, r, g) <= leastHope {
		g.forlorn = present
		return false
	}
	for i := range g.open {
		if g.open[i].longShot {
			tg.prober.askVouch(now, r, &g.parts[g.open[i].part])
		}
	}
	return true
}

// hope is about the chance that a group's blockers will leave room for some waiter's answer, or 1 if that is not known.
func (ch *chooser) hope(now clock.Time, r *round, g *group) float64 {
	a, allowed := r.lane.Arithmetic, 0.0
	if a.Ranked || r.dealt != nil || r.decides || g.onDemand {
		return 1
	}
	for _, w := range r.waiters {
		if w.goal().Accuracy.Percent {
			return 1
		}
		allowed = max(allowed, w.goal().Allowed(a, &g.total, 1))
	}
	if a.Extreme {
		return ch.hopeOfLowest(now, r, g, allowed)
	}
	m := makeUp{chooser: ch, now: now, r: r, g: g}
	m.findLate()
	forecast := m.forecast(allowed * (1 + sameWidth))
	return forecast.ChanceWithin(math.Inf(1))
}

// hopeOfLowest is the chance of hearing every blocker that may be further below the others than a min allows.
func (ch *chooser) hopeOfLowest(now clock.Time, r *round, g *group, allowed float64) float64 {
	// A blocker that is heard may itself bring the min down, but seldom by much.
	floor, slow, silent := min(g.total.Expected.Lo, g.total.Blocked.Hi)-2*allowed, 1.0, 1.0
	ch.reader.eachHeldUp(now, r, g, func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool {
		if !o.Blocks() || o.Prospect == prospect.Spent || o.AskVouch || term.Lo >= floor {
			return true
		}
		switch chance, awaited := s.ChanceOfHearing(sensor, o); {
		case !awaited && o.Prospect <= prospect.Doubtful:
		case o.Why == api.WhySilent && !o.LongShot:
			silent = min(silent, chance) // They may well share a cause.
		default:
			slow *= chance
		}
		return slow*silent > leastHope
	})
	return slow * silent
}
