package client

import (
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// In an outage thousands of queries wait, and are all moved at once as each server goes or returns. The servers may be starting
// on this machine's cores too. Timers then fire far later than usual, so until recovery after it, queries end sooner.
const recovery, longestOutageMargin = 5 * time.Second, 300 * time.Millisecond

// outage is a time in which no server is ready, and the connections to most fail.
type outage struct {
	// seenAt is nil if there has been none.
	seenAt atomic.Pointer[clock.Time]
}

func (p *pool) inOutage() bool {
	var have [down + 1]int
	for _, s := range p.servers {
		have[s.health()]++
	}
	return have[ready] == 0 && 2*have[down] > len(p.servers)
}

// noteOutage is called at every sign of sickness. An idle client sees none, so its last outage grows old.
func (p *pool) noteOutage() {
	if p.inOutage() {
		p.seenAt.Store(new(clock.Now()))
	}
}

// outageMargin is how much sooner than its deadline a query is to end, whoever replies.
func (p *pool) outageMargin(allowed time.Duration) time.Duration {
	if seen := p.seenAt.Load(); p.inOutage() || seen != nil && clock.Now().Sub(*seen) < recovery {
		return min(allowed/3, longestOutageMargin)
	}
	return 0
}
