package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// Up to fewLinks connections need no throttle. Each is busy enough to batch its messages, and for TCP to slow it.
	fewLinks = 32
	// The network is congested if two thirds of the round trips in one throttleStep took queueLimit longer than usual.
	throttleStep, queueLimit = 25 * time.Millisecond, 15 * time.Millisecond
	// Rates are in probes a second for each sensor of the site. A site counts as at least leastSite sensors.
	firstRate, leastRate, leastSite = 0.25, 0.1, 50_000
	// In one step the rate falls to at most slowDown times itself, or, if it has held probes back, rises by speedUp.
	slowDown, speedUp = 0.8, 1.06
	// overdraft is how far ahead of the rate the probes that leave at once may get.
	overdraft = 20 * time.Millisecond
)

// throttle keeps probes from filling the leader's network, which heartbeats, vouches and replies share.
// Probes that came back late would only be made up for with more.
type throttle struct {
	on bool
	// rate is the probes allowed in a second, least its floor, and used about the most that were sent in the last 200 ms.
	rate, least, used float64
	// free is when the probes sent so far would all have left at that rate.
	free, admitted clock.Time
	congested      bool
	// delay is the time that a round trip has lately spent in queues, while they last.
	delay time.Duration

	// The rest is counted since the step began.
	began               clock.Time
	sent, trips, slowed int
	held                bool
	queued              time.Duration
}

func newThrottle(now clock.Time, sensors int) throttle {
	size := float64(max(sensors, leastSite))
	return throttle{rate: firstRate * size, least: leastRate * size, free: now, began: now}
}

// allows reports whether a probe may leave at once.
func (t *throttle) allows(now clock.Time) bool { return !t.on || t.free <= now.Add(overdraft) }

// admit is how many of the probes that are due may leave now.
func (t *throttle) admit(now clock.Time, due int) int {
	t.free, t.admitted = max(t.free, t.admitted), now // Turns that went unused are not saved up for a burst.
	if !t.on {
		return due
	}
	room := max(0, int(now.Sub(t.free).Seconds()*t.rate))
	t.held = t.held || room < due
	return min(room, due)
}

func (t *throttle) timeFor(probes int) time.Duration {
	if !t.on {
		return 0
	}
	return scaled(time.Second, float64(probes)/t.rate)
}

func (t *throttle) spend() {
	t.free = t.free.Add(t.timeFor(1))
	t.sent++
}

// timed takes the time that one round trip spent in queues.
func (t *throttle) timed(queued time.Duration) {
	t.queued += min(queued, time.Second)
	if t.trips++; queued > queueLimit {
		t.slowed++
	}
}

func (t *throttle) adjust(now clock.Time, links int) {
	t.on = links > fewLinks
	span := now.Sub(t.began)
	if span < throttleStep {
		return
	}
	t.used = max(float64(t.sent)/span.Seconds(), t.used*7/8)
	lasts := t.congested // One step alone may be a process that stalled.
	t.delay = t.delay * 3 / 4
	if t.congested = t.on && 3*t.slowed > 2*t.trips; t.congested {
		t.delay = max(t.delay, t.queued/time.Duration(t.trips))
	}
	switch {
	case !t.congested && t.held:
		t.rate *= speedUp
	case t.congested && lasts && t.used > t.least: // With fewer, the probes are not to blame.
		t.rate = max(t.least, slowDown*min(t.rate, t.used))
	}
	t.began, t.sent, t.trips, t.slowed, t.queued, t.held = now, 0, 0, 0, 0, false
}

// likelyDelay is how long a reply may stand in queues. Many probes make a short queue likely before any round trip shows it.
func (t *throttle) likelyDelay() time.Duration {
	if t.on && t.used > t.least/2 {
		return max(t.delay, overdraft)
	}
	return t.delay
}

// grace is how late a reply from the field may be before it is asked for again, or made up for.
func (e *Engine) grace() time.Duration { return slack + 2*e.throttle.delay }
