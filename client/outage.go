package client

import (
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// In an outage thousands of queries wait, and are all moved at once as each server goes or returns. The servers may be starting
// on this machine's cores too. Timers then fire far later than usual, so queries end sooner until that rush is over, or for recovery at most.
const recovery, longestOutageMargin = 5 * time.Second, 300 * time.Millisecond

// A rush is over once all but one part in rushLeft of the queries have gone. Up to fewQueries are none.
const rushLeft, fewQueries = 4, 16

// outage is a time in which no server is ready, and the connections to most fail.
type outage struct {
	// seenAt is nil if there has been none. So many queries were waiting then.
	seenAt  atomic.Pointer[clock.Time]
	waiting atomic.Int64
}

func (p *pool) healths() (have [down + 1]int) {
	for _, s := range p.servers {
		have[s.health()]++
	}
	return have
}

func (p *pool) inOutage() bool {
	have := p.healths()
	return have[ready] == 0 && 2*have[down] > len(p.servers)
}

// noteOutage is called at every sign of sickness. An idle client sees none, so its last outage grows old.
func (p *pool) noteOutage() {
	if p.inOutage() {
		p.seenAt.Store(new(clock.Now()))
		p.waiting.Store(p.races.size.Load())
	}
}

func (p *pool) inRush() bool {
	if seen := p.seenAt.Load(); seen == nil || clock.Now().Sub(*seen) >= recovery {
		return false
	}
	return 2*p.healths()[ready] <= len(p.servers) || p.races.size.Load() > max(fewQueries, p.waiting.Load()/rushLeft)
}

// outageMargin is how much sooner than its deadline a query is to end, whoever replies.
func (p *pool) outageMargin(allowed time.Duration) time.Duration {
	if p.inOutage() || p.inRush() {
		return min(allowed/3, longestOutageMargin)
	}
	return 0
}
