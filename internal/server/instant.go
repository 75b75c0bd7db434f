package server

import (
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing"
)

// wallLead is how far the wall clock is ahead of this server's own, at the least.
func wallLead() time.Duration {
	wall := time.Now().UnixNano()
	return time.Duration(wall - int64(clock.Now()))
}

// recentLeads has one from each of the last ticks, since the engine dates replies by an earlier reading of the wall clock.
type recentLeads []time.Duration

func (r *recentLeads) least(latest time.Duration) time.Duration {
	const kept = int(5 * time.Second / standing.TickEvery)
	*r = append((*r)[max(0, len(*r)-kept):], latest)
	return slices.Min(*r)
}

// latestInstant puts a reply's instant on this server's clock. It takes the least lead from before the query.
func latestInstant(reply *api.Reply, leadBefore time.Duration) clock.Time {
	const roundingMs = 3
	if reply == nil || reply.InstantMs == 0 {
		return clock.Never
	}
	return clock.Time(time.Duration(reply.InstantMs+roundingMs)*time.Millisecond - min(leadBefore, wallLead()))
}
