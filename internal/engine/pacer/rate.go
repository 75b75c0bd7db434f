package pacer

import (
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// Up to fewLinks connections need no limit to be learned. Each is busy enough to batch its messages, and for TCP to slow it.
	// All their probes together keep to the pace of one plan's turns, for each pacedSite sensors.
	fewLinks  = 32
	pacedSite = 100_000

	// The network is congested if two thirds of the round trips in one step took queueLimit longer than usual.
	step       = 25 * time.Millisecond
	queueLimit = 15 * time.Millisecond

	// These rates are in probes a second for each sensor of the site, which counts as at least leastSite sensors.
	firstRate = 0.25
	leastRate = 0.1
	leastSite = 50_000

	// In one step the limit falls to at most slowDown times itself, or, if it has held probes back, rises by speedUp.
	slowDown = 0.8
	speedUp  = 1.06

	// overdraft is how far ahead of the limit the probes that leave at once may get.
	overdraft = 20 * time.Millisecond
	// unseenQueue is the delay that many probes are taken to cause before any round trip shows it.
	unseenQueue = 20 * time.Millisecond
)

// rate limits all probes together. With many links it learns from their round trips what the leader's network carries.
type rate struct {
	sensors   int
	manyLinks bool
	// limit is the probes allowed in a second, and used about the most that were sent in the last 200 ms.
	limit, used float64
	// learned is the limit for many links, and least its floor.
	learned, least float64
	// free is when the probes sent so far would all have left at the limit.
	free, admitted clock.Time
	congested      bool
	delay          time.Duration

	// The rest is counted since the step began.
	began               clock.Time
	sent, trips, slowed int
	held                bool
	queued              time.Duration
}

func newRate(now clock.Time, sensors int) rate {
	size := float64(max(sensors, leastSite))
	r := rate{sensors: sensors, learned: firstRate * size, least: leastRate * size, free: now, began: now}
	r.Adjust(now, 0, 0)
	return r
}

func (r *rate) allows(now clock.Time) bool { return r.free <= now.Add(overdraft) }

// admit is how many of the probes that are due may leave now.
func (r *rate) admit(now clock.Time, due int) int {
	r.free, r.admitted = max(r.free, r.admitted), now // Time that went unused is not saved up for a burst.
	room := max(0, int(now.Sub(r.free).Seconds()*r.limit))
	r.held = r.held || r.manyLinks && room < due
	return min(room, due)
}

func (r *rate) timeFor(probes int) time.Duration {
	return time.Duration(float64(time.Second) * (float64(probes) / r.limit))
}

// Sent counts a probe that has left.
func (r *rate) Sent() {
	r.free = r.free.Add(r.timeFor(1))
	r.sent++
}

// Timed takes the time that one round trip spent in queues.
func (r *rate) Timed(queued time.Duration) {
	r.queued += min(queued, time.Second)
	if r.trips++; queued > queueLimit {
		r.slowed++
	}
}

// Adjust moves the limit, given the field processes that are connected and the queries in hand.
// The first plans of a cold start are made with few queries in hand, so their turns alone would flood the network.
func (r *rate) Adjust(now clock.Time, links, queries int) {
	r.manyLinks = links > fewLinks
	r.learn(now)
	if r.limit = r.learned; !r.manyLinks {
		r.limit = max(1, float64(r.sensors)/pacedSite) / turnGap(max(1, queries)).Seconds()
	}
}

// learn acts at most once in a step.
func (r *rate) learn(now clock.Time) {
	span := now.Sub(r.began)
	if span < step {
		return
	}
	r.used = max(float64(r.sent)/span.Seconds(), r.used*7/8)
	lasts := r.congested // One step alone may be a process that stalled.
	r.delay = r.delay * 3 / 4
	if r.congested = r.manyLinks && 3*r.slowed > 2*r.trips; r.congested {
		r.delay = max(r.delay, r.queued/time.Duration(r.trips))
	}
	switch {
	case !r.congested && r.held:
		r.learned *= speedUp
	case r.congested && lasts && r.used > r.least: // With fewer, the probes are not to blame.
		r.learned = max(r.least, slowDown*min(r.learned, r.used))
	}
	r.began, r.sent, r.trips, r.slowed, r.queued, r.held = now, 0, 0, 0, 0, false
}

// Delay is the time that a round trip has lately spent in queues, while they last.
func (r *rate) Delay() time.Duration { return r.delay }

// LikelyDelay is how long a reply may stand in queues.
func (r *rate) LikelyDelay() time.Duration {
	if r.manyLinks && r.used > r.least/2 {
		return max(r.delay, unseenQueue)
	}
	return r.delay
}
