package planner

import (
	"math"
	"slices"

	"halden.example/bracket/internal/engine/cover"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// A sensor whose link has just slowed is planned around, but may still be quick enough for the deadline. If its band would
// not do, a probe must leave now: by the time that its signal has shown how slow it is, none would be back in time.

// slowBlocker is one that a probe might reach in time. hoped is its term if it is heard without one.
type slowBlocker struct {
	sensor int32
	hoped  interval.Interval
}

// blockage tells whether a group's blockers have changed.
type blockage struct {
	blockers int32
	blocked  interval.Interval
}

// probeSlowBlockers probes the blockers that would keep a waiter with no budget from being met even if they were heard.
func (tg *tightener) probeSlowBlockers(now clock.Time, r *round, g *group) {
	t, a := &g.total, r.lane.Arithmetic
	present := blockage{t.Blockers, t.Blocked}
	if t.Blockers == t.Spent+t.Unreachable || present == g.blockage || r.lane.parts > manyParts || r.instant.At > now || !r.blockedFor(g) {
		return
	}
	g.blockage = present
	payer, allowed := (*waiter)(nil), math.Inf(1)
	for _, w := range r.waiters {
		if width := w.wanted(a, g); w.account == nil && width < allowed {
			payer, allowed = w, width
		}
	}
	if payer == nil {
		return
	}
	probes := slices.DeleteFunc(tg.chooser.chooseSlowBlockers(now, r, g, allowed), func(c cover.Candidate) bool { return !tg.prober.hasRoom(now, c.Sensor, false) })
	tg.probeBlockers(now, r, g, payer, probes)
}

// probeBlockers sends probes outside any plan, and reports whether any was new.
func (tg *tightener) probeBlockers(now clock.Time, r *round, g *group, payer *waiter, probes []cover.Candidate) bool {
	before := tg.prober.sent
	for _, c := range probes {
		tg.prober.probeAfter(now, r.instant, c.Sensor, 0, 0)
		r.probed = append(r.probed, c.Sensor)
	}
	if payer.probed, payer.cost = payer.probed+len(probes), payer.cost+tg.prober.costOf(probes); len(probes) > 0 {
		tg.reader.readLoose(now, r, g)
	}
	return tg.prober.sent > before
}

func (ch *chooser) chooseSlowBlockers(now clock.Time, r *round, g *group, allowed float64) []cover.Candidate {
	a, hoped, inTheWay := r.lane.Arithmetic, g.total.Expected, r.inTheWay(g)
	ch.slowBlockers, ch.candidates = ch.slowBlockers[:0], ch.candidates[:0]
	ch.reader.eachHeldUp(now, r, g, func(s *prospect.Setting, sensor int32, _ interval.Interval, o *prospect.Status) bool {
		if s.MayOnlyBeSlow(sensor, o) {
			have, _, _ := s.At(sensor)
			// A promise that does not push may have lapsed, and no probe could follow that news.
			if state := ch.store.Sensor(sensor); s.View.Last <= ch.store.Expected(state).PushUntil {
				have = s.WithinPromise(state, have)
			}
			term := a.Term(sensor, have)
			ch.slowBlockers, hoped = append(ch.slowBlockers, slowBlocker{sensor, term}), a.Join(hoped, term)
		}
		return len(ch.slowBlockers) < urgentProbes
	})
	for _, b := range ch.slowBlockers {
		if b.hoped.Width() > 0 && (!a.Extreme || inTheWay.Catches(b.hoped) || !a.Ranked && b.hoped.Lo < min(hoped.Hi, g.total.Blocked.Hi)-allowed) {
			ch.candidates = append(ch.candidates, cover.Candidate{Sensor: b.sensor, Gain: b.hoped.Width(), Cost: ch.store.Sensor(b.sensor).Cost})
		}
	}
	if a.Extreme {
		return ch.candidates
	}
	probes, _ := cover.Cheapest(ch.candidates, hoped.Width()-allowed)
	return probes
}
