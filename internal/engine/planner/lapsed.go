package planner

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// A sensor whose promise has lapsed widens until it is in doubt for every threshold, and stays so until it is probed.
// Each count by itself would rather probe a cheaper one beside its own threshold. The dear ones would then pile up until
// they had taken all the slack, and every count needed probes. So the counts that plan over a set share such a sensor's price.

// sharedFor is about how long a question counts as one of those.
const sharedFor = 5 * time.Second

// sharers is how many different counts have lately made plans over a set.
type sharers struct {
	questions float64
	at        clock.Time
}

func (s *sharers) by(now clock.Time) float64 {
	return s.questions * math.Exp(-max(0, now.Sub(s.at).Seconds())/sharedFor.Seconds())
}

// noteSharer must follow each plan.
func (r *round) noteSharer(now clock.Time, g *group) {
	if l := r.lane; l.Question.Aggregate == query.Count && now >= l.sharesUntil {
		g.sharers, l.sharesUntil = sharers{g.sharers.by(now) + 1, now}, now.Add(sharedFor)
	}
}

// lapsedShare is the part of a lapsed sensor's cost that a plan reckons with. A budget pays for nobody else.
func (r *round) lapsedShare(now clock.Time, g *group) float64 {
	if r.lane.Question.Aggregate != query.Count || g.onDemand || slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.account != nil }) {
		return 1
	}
	return 1 / max(1, g.sharers.by(now))
}
