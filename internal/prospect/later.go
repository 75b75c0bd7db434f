package prospect

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/wire"
)

// A vouch covers the samples before its own too. So a round with time to spare shares the vouch of a later sample,
// and the station needs fewer. The round's instant stays where it was, and its probes are not put off for this.

// latestBeat is the last time at which a vouch may be begun, for a sample that began at the given time.
func (r *Round) latestBeat(g *evidence.SampleGroup, began clock.Time) clock.Time {
	// A station that reads real devices may send rows, which reach only one sample back.
	if r.Leisure == 0 || g.Timed() || g.Carries || g.Troubled {
		return began
	}
	// The vouch must be overdue before the round would have to plan around it.
	lastCall := r.ReplyBy.Add(-wire.SignalDue(g.SlowestLag) - planAround(max(r.Slowest, 2*g.SlowestLag)) - 3*evidence.Slack)
	// A push ends a promise that may not have been vouched for, so it must still carry the round's sample.
	carried := began.Add((wire.RecentSamples - 1) * g.Period)
	return max(began, min(r.Instant.At.Add(r.Leisure), lastCall, carried))
}

// planAround is the time that a round keeps for probing others in place of a sensor that turns out to be lost.
func planAround(slowest time.Duration) time.Duration { return BatchTime(slowest) * 3 / 2 }

// VouchWanted is how many samples after its own the round can wait for, and how soon after the last of them begins that must be vouched for.
func (r *Round) VouchWanted(g *evidence.SampleGroup, began clock.Time) (later int32, within time.Duration) {
	wait := r.latestBeat(g, began).Sub(began)
	if wait < g.Period || wait == 0 {
		return 0, r.VouchDeadline(began)
	}
	return int32(wait / g.Period), min(r.Deadline/2, r.VouchDeadline(began.Add(wait.Truncate(g.Period))))
}
