package planner

import (
	"slices"

	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

// worthRereading reports whether some waiter would be met if the devices that were read lately were read again.
// Their rates have widened them since, and a new read takes that back. Nothing tells whether it would settle a count.
func (rd *reader) worthRereading(now clock.Time, r *round) bool {
	a, gains := r.lane.Arithmetic, false
	if a.Question.Aggregate == query.Count || !slices.ContainsFunc(r.groups, func(g group) bool { return g.onDemand }) {
		return false
	}
	hoped := make([]interval.Interval, len(r.groups))
	for i := range r.groups {
		g := &r.groups[i]
		joined := g.total.Proven
		rd.eachHeldUp(now, r, g, func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool {
			if s.WorthRereading(sensor, o) {
				term, gains = a.Read(sensor, term, s.WidthAfterRead(sensor, now)), true
			}
			joined = a.Join(joined, term)
			return true
		})
		hoped[i] = a.Result(joined, g.total.Magnitude, len(g.members))
	}
	if r.dealt != nil || a.Ranked {
		return gains && slices.ContainsFunc(r.groups, func(g group) bool { return r.blockedFor(&g) })
	}
	return gains && slices.ContainsFunc(r.waiters, func(w *waiter) bool {
		for set, v := range hoped {
			if !w.accepts(set, v) {
				return false
			}
		}
		return true
	})
}
