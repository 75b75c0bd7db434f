package planner

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// When callers ask in lockstep, thousands of queries wait for the same vouches and probes. No rule for such a crowd changes what a reply
// rests on. They put off work that the evidence on its way is about to make needless, and keep the way clear for the shortest deadlines.

const (
	// UsualCrowd is how many queries beyond twice the usual number are a crowd.
	UsualCrowd = 256
	// What has been in hand for once or twice crowdLife is the usual load, and no crowd.
	crowdLife = 500 * time.Millisecond
	// A crowd takes a while to come in. Its lanes leave up to crowdGap between their rounds, so that each round serves many.
	crowdGap = 25 * time.Millisecond
	// Up to shortDeadline, there is no time to wait behind the probes of others.
	shortDeadline = 250 * time.Millisecond
	// The field is full with probesPerQuery times a crowd's size on their way, from all servers.
	probesPerQuery = 32
)

// crowd tells when a planner is in one.
type crowd struct {
	size    int
	present bool
	// hurried says that a round with a short deadline is under way in it, and fieldFull that more probes would delay that.
	hurried, fieldFull bool
	// fewest is the least number of queries in hand until fewestUntil, and in the stretch before.
	fewest      [2]int
	fewestUntil clock.Time
}

func newCrowd(size int) crowd {
	return crowd{size: cmp.Or(size, UsualCrowd), fewestUntil: -clock.Never}
}

func (c *crowd) count(now clock.Time, pending int) {
	if now >= c.fewestUntil {
		c.fewest, c.fewestUntil = [2]int{pending, c.fewest[0]}, now.Add(crowdLife)
	}
	c.fewest[0] = min(c.fewest[0], pending)
	sudden := pending - 2*min(c.fewest[0], c.fewest[1])
	c.present = sudden >= c.size || c.present && sudden >= max(1, c.size/4)
}

// Crowded reports whether so many queries are in hand that all work should wait which no reply needs.
func (p *Planner) Crowded() bool { return p.crowd.present }

// weighCrowd begins each tick.
func (p *Planner) weighCrowd(now clock.Time) {
	c := &p.crowd
	c.count(now, p.pending)
	c.hurried = c.present && slices.ContainsFunc(p.rounds, func(r *round) bool { return r.short })
	c.fieldFull = c.hurried && p.store.ProbesInFlight(now) > float64(probesPerQuery*c.size)
	p.backlog.lanes = len(p.queued)
}
