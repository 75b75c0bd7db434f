package span

import (
	"slices"

	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
)

// A round often moves on before its evidence has all come, since waiting would take time from the search for an answer.
// If its refusal is the narrowest so far, it may be the one that is sent. So it stays open beside the later rounds
// until it has gathered, and has named its blockers. It is dealt no further probes.

// keeps reports whether a query's earlier refusal is this round's.
func (r *round) keeps(q *Query) bool { return q.earlier.Reply != nil && q.earlier.Instant == r.instant }

// passNarrowest follows the move of a round's waiters to the next.
func (r *round) passNarrowest(next *round) {
	if slices.ContainsFunc(next.waiters, r.keeps) {
		next.narrowest = r
	} else {
		next.narrowest, r.narrowest = r.narrowest, nil
	}
}

// gatherNarrowest brings the earlier refusals of some waiters up to date, and reports whether more may come.
func (c *Coordinator) gatherNarrowest(now clock.Time, r *round, waiters []*Query) (more bool) {
	r.waiters = append(r.waiters[:0], waiters...)
	if r.dropWaiters(func(q *Query) bool { return !r.keeps(q) }); len(r.waiters) == 0 || r.instant < c.site.Since || r.overdrawn {
		return false
	}
	if r.join(now, c.roster, c.server) {
		r.bill()
		for _, q := range r.waiters {
			q.earlier = waiting.Kept{}
			c.keepTightest(now, r, q)
		}
	}
	if r.askForBlockers(now); r.gathered() {
		return false
	}
	for i := range r.shares {
		r.shares[i].speak(now, r, c)
	}
	return true
}
