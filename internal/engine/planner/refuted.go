package planner

import (
	"slices"

	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

// dropRefuted tallies afresh the groups that may rest on a limit or a rate which has since turned out false. It reports whether there were any.
func (rd *reader) dropRefuted(now clock.Time, r *round) (changed bool) {
	since := r.refutations
	if r.refutations = rd.store.Refutations; since == r.refutations {
		return false
	}
	for i := range r.groups {
		if g := &r.groups[i]; slices.ContainsFunc(g.parts, func(part part) bool { return rd.store.Station(part.station).Refuted > since }) {
			g.planned, changed = 0, true
			rd.readAll(now, r, g)
		}
	}
	for i := 0; i < len(r.waiters) && changed; i++ {
		r.waiters[i].earlier = waiting.Kept{}
		r.waiters[i].fallbacks.Hurry()
	}
	return changed
}

// lastRefuted is the number of the latest refutation that a round's tallies allow for, among those at its stations.
func (rd *reader) lastRefuted(r *round) uint64 {
	if l := r.lane; l.refutations != r.refutations {
		l.refutations, l.refuted = r.refutations, 0
		for _, set := range l.layouts {
			for _, part := range set.parts {
				l.refuted = max(l.refuted, min(r.refutations, rd.store.Station(part.station).Refuted))
			}
		}
	}
	return r.lane.refuted
}
