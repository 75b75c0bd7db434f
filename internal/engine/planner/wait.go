package planner

import (
	"slices"
	"time"

	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

const (
	// Only a query with a deadline over waitAbove waits for pushes.
	waitAbove = time.Second
	// A sum does not wait if it is farTooWide times its target.
	farTooWide = 2
	// A lone server's query waits to share a check of the clock for one part in checkShare of its deadline beyond checkAbove, up to longestCheckWait.
	checkShare, checkAbove, longestCheckWait = 10, 200 * time.Millisecond, 100 * time.Millisecond
)

// leisureOf is how long after its instant a new round may wait.
func leisureOf(waiters []*waiter) time.Duration {
	leisure := firstReread / 2
	for _, w := range waiters {
		if !w.mayWait() || w.deadline() <= waitAbove || w.rounds > 0 || w.floor != clock.Never {
			return 0
		}
		leisure = min(leisure, w.deadline()/4)
	}
	return leisure
}

// awaitsPushesUntil is how long a sum's first plan waits for the vouches on their way. Each push before them frees a whole band.
func (tg *tightener) awaitsPushesUntil(r *round, g *group, target float64) clock.Time {
	t := &g.total
	// A count, a min, or a sum that is far too wide may need one sensor above all. Nothing could make up for it if its link slowed meanwhile.
	needsOne := r.lane.Extreme || r.lane.Question.Aggregate == query.Count || t.Expected.Width() > farTooWide*target
	if needsOne || r.leisure == 0 || g.plans > 0 || t.Coming == 0 || t.Blockers > t.Spent || g.onDemand {
		return r.instant.At
	}
	slowest := g.slowest
	for i := range g.parts {
		slowest = max(slowest, 2*tg.store.SampleGroup(g.parts[i].sampleGroup).SlowestLag)
	}
	// Two batches must still fit, as the first may find a sensor silent.
	return min(r.instant.At.Add(r.leisure), r.replyBy.Add(-2*prospect.BatchTime(slowest)))
}

// checkWait is how long the query lets others ask for the check of the clock that it needs. If none has lately, it asks at once.
func (p *Planner) checkWait(w *waiter) time.Duration {
	if !w.mayWait() || p.checked.At < w.arrived.Add(-2*longestCheckWait) {
		return 0
	}
	return min(max(w.deadline()-checkAbove, 0)/checkShare, longestCheckWait)
}

func (r *round) hurried() bool {
	return slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.Request.Hurry })
}

// putsOff reports whether a group's next plan is still waiting for what its last will read.
func (tg *tightener) putsOff(now clock.Time, r *round, g *group) bool {
	if g.total.Coming == 0 {
		g.holdUntil = min(g.holdUntil, r.instant.At)
	}
	return now < g.holdUntil && (g.scouts == nil || slices.ContainsFunc(g.scouts, func(sensor int32) bool { return tg.store.Probe(sensor).InFlight }))
}
