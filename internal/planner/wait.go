package planner

import (
	"slices"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cover"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/query"
)

// longestWait leaves a round time to probe while the evidence about its instant is still kept.
const longestWait = evidence.Memory / 2

func (r *round) hurried() bool {
	return slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.Request.Hurry })
}

// putOffUntil is how long probes can be put off. Evidence on its way may make them needless: a push frees its sensor's whole
// band, and as a fault spreads there may be no answer to probe for.
// Two batches must still fit, as the first may find a sensor silent. Reads on demand never wait, since only a read
// shows that a sensor has become slow.
func (p *Planner) putOffUntil(r *round, g *group, chosen []cover.Candidate) clock.Time {
	until, coming := r.instant.At, g.total.coming > 0 && !r.hurried()
	switch {
	case coming && g.total.atWorst > 0:
		until = until.Add(longestWait)
	case r.lane.extreme || r.lane.question.Aggregate == query.Count:
		// These often need one sensor above all, and nothing could make up for it if its link slowed meanwhile.
	case coming:
		until = until.Add(min(r.lane.deadline/2, longestWait))
	}
	if len(chosen) == 0 || until <= r.instant.At || g.onDemand {
		return r.instant.At
	}
	slowest := g.slowest
	for _, c := range chosen {
		slowest = max(slowest, p.roundTrip(c.Sensor))
	}
	return min(until, r.replyBy.Add(-2*batchTimeOf(slowest)))
}

// putsOff reports whether a group's next plan is still waiting for evidence.
func (p *Planner) putsOff(now clock.Time, r *round, g *group) bool {
	if g.total.coming == 0 {
		g.holdUntil = min(g.holdUntil, r.instant.At)
	}
	return now < g.holdUntil && (g.scouts == nil || slices.ContainsFunc(g.scouts, func(sensor int32) bool { return p.store.Probes[sensor].InFlight }))
}
