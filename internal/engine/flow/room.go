package flow

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// The lightest of several callers may take a turn that is longestTurn away, however short its deadline.
	longestTurn = 5 * Step
	// The narrow rate may be too low by a factor of hopefulness.
	hopefulness = 2
)

// Need is some probes that are about to be sent.
type Need struct {
	Probes int
	// Patient ones give way to any queue, and the others only to one that has been too long for them.
	Patient bool
	// Whole says that they are few, and of use only together.
	Whole bool
	// Share is how much of the narrow links their caller has lately had, from 0 to 1. It is Alone if nobody else has had any.
	Share float64
	Alone bool
	// Left is the longest that they could wait in a queue, and still be of use. Deadline is their query's.
	Left, Deadline time.Duration
}

// Room is how many of a need's probes may still be sent in this step.
type Room struct {
	now clock.Time
	// all is the queue that every process shares.
	all queue
	// tooMany says that the narrow links could not carry the whole need in time.
	patient, tooMany, paced bool
	open, narrow            float64
	// They keep to the narrow rate on a link whose queue has lately been over longestPeak, and then join none over longestWait.
	longestPeak, longestWait time.Duration
}

// Few is the most probes that count as few in this partition's share of a plan for the whole site.
func (c *Control) Few() int { return int(c.window.least / (2 * windowGrowth)) }

// Limits reports whether any probe of a need may have to wait.
func (c *Control) Limits(now clock.Time, n Need) bool {
	c.advance(now)
	return n.Patient || c.AnyNarrow(now) || float64(n.Probes) > c.windowFor(now, n)
}

// windowFor lets small plans pass while the links that are full keep to their rate, since the others need no restraint.
func (c *Control) windowFor(now clock.Time, n Need) float64 {
	switch {
	case !n.Whole:
		return c.window.room()
	case now < c.fullAt.Add(memory) || !c.window.isOverdrawn():
		return math.Inf(1)
	}
	return 0
}

// RoomFor changes no rate. Sent must be told of the probes that do leave.
func (c *Control) RoomFor(now clock.Time, n Need) Room {
	c.advance(now)
	// A reply waits for the rest of its process's last message to pass the queue, and then passes it itself.
	ahead, patience := now.Sub(c.stepFrom)+Step, n.Left
	if n.Whole {
		patience = patience * 2 / 3
	}
	turn := patience
	if !n.Alone {
		turn = max(longestTurn, patience)
	}
	r := Room{
		now: now, all: c.all, patient: n.Patient, open: c.windowFor(now, n), narrow: c.narrow.room(ahead + n.allowance(0, turn-Step)),
		longestPeak: n.allowance(LongQueue, n.Deadline/2), longestWait: n.allowance(shortQueue, patience),
	}
	if n.Patient {
		// Many go at least fast enough to end in time.
		r.longestPeak, r.open = 0, min(r.open, max(c.open.room(ahead), float64(n.Probes-1)*float64(Step)/float64(max(n.Left, Step))))
	}
	if n.Patient && n.Probes > 1 {
		c.heldAt = now
	}
	// The rate is tried again once the link has been calm, or nothing would show that it has widened.
	r.tooMany = now < c.leapAt && float64(n.Probes) > hopefulness*c.narrow.rate*max(n.Left, Step).Seconds()
	if n.Whole && r.narrow > 0 {
		r.narrow = math.Inf(1)
	}
	return r
}

// allowance is most for a caller that has had none of the links, and least for one that has had it all. So the lighter goes first.
func (n *Need) allowance(least, most time.Duration) time.Duration {
	share := n.Share
	if n.Whole && n.Alone {
		share = 0
	} else if n.Whole {
		share /= 2
	}
	return least + time.Duration((1-share)*(1-share)*float64(max(0, most-least)))
}

// Take reports whether there is room for one more probe of a process, and if so counts it.
// A fleeting one would serve no later query, so it is not sent unless the whole need could be carried in time.
func (r *Room) Take(g *Gauge, fleeting bool) bool {
	left, narrow := &r.open, max(g.peak(r.now), r.all.peak(r.now)) > r.longestPeak
	if narrow {
		left = &r.narrow
	}
	paced := r.patient || narrow
	if r.paced = r.paced || paced; *left <= 0 || narrow && fleeting && r.tooMany || paced && max(g.latest(r.now), r.all.standing(r.now)) > r.longestWait {
		return false
	}
	*left--
	return true
}

// Paced reports whether the probes that were offered to Take keep to a rate, and so should be spread over the step.
func (r *Room) Paced() bool { return r.paced }
