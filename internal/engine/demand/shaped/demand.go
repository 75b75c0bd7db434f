package shaped

import (
	"math"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

const (
	// A question that was asked once has firstOdds of coming again, in about firstGap seconds.
	// The odds rise with the square of its episodes, up to mostOdds.
	firstOdds, firstGap, mostOdds = 0.3, 3.0, 10.0
	// The logarithm of the odds falls by overdueFade for each gap that an episode is overdue.
	overdueFade = 1.4
	// The gap between episodes is averaged over gapMemory of them.
	gapMemory = 8
	// A demand has ended once it is expected less than leastRate times a second, or a sample if that is longer.
	leastRate = 0.01
	// Two gaps within jitter are the same.
	jitter = 40 * time.Millisecond
)

// demand is the recent questions of one kind and width about one set of sensors.
// An episode is a sample in which it is asked, since those questions share their probes.
type demand struct {
	// told comes first, since it is all that most contacts read.
	told told
	key
	// members is nil from when the demand has ended until it is asked again.
	members []int32
	// weights scales the members of a combination of sums, or those that have their own factors.
	weights *query.Weights
	period  time.Duration
	// width and deadline are the strictest of the latest episodes.
	width    float64
	deadline time.Duration

	// The present run of episodes began at since, and its latest at began. last is the latest question.
	since, began, last clock.Time
	episodes           int
	// gap is the mean time between episodes, in seconds. The demand is regular while lastGap equals the one before.
	gap     float64
	lastGap time.Duration
	regular bool

	// charged is the hazard that the members' accounts have held since chargedAt.
	charged                          total
	chargedAt, surveyed, passed, due clock.Time
	// place is the index in the due queue, or -1 during a pass.
	place int

	// One of these is in use, by the kind.
	price      price
	cut        cut
	level      level
	thresholds *thresholds
	// These are as in the latest Asked.
	undercut bool
	lowest   float64
}

// asked notes a question, and reports whether it begins an episode.
func (d *demand) asked(now clock.Time, width float64, deadline time.Duration) bool {
	gap := now.Sub(d.began)
	if d.episodes > 0 && gap < d.period-min(jitter, d.period/4) {
		d.last, d.width, d.deadline = max(d.last, now), min(d.width, width), min(d.deadline, deadline)
		return false
	}
	seconds, regular := max(gap, d.period).Seconds(), (gap-d.lastGap).Abs() <= jitter
	switch {
	case d.episodes == 0:
		d.since, d.gap, d.deadline, gap, regular = now, max(firstGap, d.period.Seconds()), deadline, 0, false
	case d.odds(now) < 0.05 && !regular:
		// It had been given up for ended, so this may be a new run as well as a slow one.
		d.since, d.gap, d.episodes, d.deadline = now, math.Sqrt(firstGap*seconds), 0, deadline
	default:
		d.gap += (seconds - d.gap) / float64(min(d.episodes, gapMemory))
		// A deadline that is no longer asked for fades.
		d.deadline = min(deadline, d.deadline+d.deadline/(2*gapMemory))
	}
	d.episodes++
	d.began, d.last, d.lastGap, d.regular, d.width = now, now, gap, regular, width
	return true
}

// odds is the chance that the run goes on. It rises with the run's length, and falls once an episode is overdue.
func (d *demand) odds(now clock.Time) float64 {
	late := max(0, now.Sub(d.last).Seconds()/d.gap-1)
	if d.regular {
		late *= 2
	}
	odds := min(firstOdds*float64(d.episodes)*float64(d.episodes), mostOdds) * math.Exp(-overdueFade*late)
	return odds / (1 + odds) * (1 + 1/mostOdds)
}

// rate is how many episodes a second to expect.
func (d *demand) rate(now clock.Time) float64 { return d.odds(now) / d.gap }

func (d *demand) leastRate() float64 { return leastRate / max(1, d.period.Seconds()) }

// hurries reports whether the deadline leaves a sensor no time to lapse and be probed.
func (d *demand) hurries(state *evidence.Sensor, sampleGroup *evidence.SampleGroup) bool {
	return prospect.TimeToLapse(state.Lag) > max(d.deadline/2, min(d.deadline, time.Second)) ||
		!sampleGroup.Troubled && prospect.ProbedBeforeVouch(state.Lag, sampleGroup.SlowestLag, d.deadline)
}

// blocks reports whether no promise of the sensor would count. The planner takes its share out of the widths that it asks for.
func blocks(state *evidence.Sensor) bool {
	return state.SilentSince != clock.Never || state.Bad || state.OutOfService
}
