package prospect

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Every server applies every reply, in order. So a flood of probes holds up the vouches that all other queries wait for,
// and the probes of all servers together keep to a pace.

const (
	// Probes leave probeGap apart, once probeBurst of that has been used up.
	probeGap, probeBurst = 30 * time.Microsecond, 30 * time.Millisecond
	// A plan that would otherwise be late may go up to fastestPace times as fast, which takes most of a server's core.
	fastestPace = 3
	// The replies to so many probes can wait replyQueue to be applied and read.
	replyQueue = 50 * time.Millisecond
	// A plan with less time than briskBelow has none to make up for any delay, so it uses only a quarter.
	briskBelow = 150 * time.Millisecond
)

// Pace is when the probes of one large plan leave.
type Pace struct {
	// Overlong says that they cannot all leave in time. They then serve only later queries, and so wait for their turns.
	Overlong bool
	// Otherwise each leaves in its turn, or sooner if it must to keep this gap.
	gap time.Duration
}

// PaceOf is for so many probes that must leave within the given time. It takes no notice of those that are waiting already:
// a plan that is made late by them is made again by the next query, and the queue would never clear.
func PaceOf(probes int, within time.Duration) Pace {
	takes := TimeToSend(probes)
	within = max(0, within)
	spread := max(within/2, within-replyQueue)
	if within < briskBelow {
		spread = within / 4
	}
	return Pace{Overlong: takes > fastestPace*within, gap: spread / time.Duration(max(1, probes))}
}

// TimeToSend is how long so many probes take to leave at the usual pace.
func TimeToSend(probes int) time.Duration { return max(0, time.Duration(probes)*probeGap-probeBurst) }

// NextTurn is how long a probe should wait, if so many of its plan have gone before.
func (p *Pending) NextTurn(now clock.Time, pace Pace, before int) time.Duration {
	turn := p.probePace.Wait(now)
	if pace.Overlong {
		return turn
	}
	return min(turn, time.Duration(before)*pace.gap)
}

// takeTurn counts a probe that leaves out of turn only against the moment after, or many of those could hold all others up for good.
func (p *Pending) takeTurn(now clock.Time, wait time.Duration) {
	if p.probePace.Wait(now) < wait+probeBurst {
		p.probePace.Spend(now, probeGap, probeBurst)
	}
}
