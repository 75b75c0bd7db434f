// Package flow keeps the field's reports within what its links, and the servers' cores, can carry.
//
// Each field process has a Gauge, which senses a queue by the delay of its frames. The processes that have lately had one are
// behind a narrow link. Nothing says which of them share a link, so they share one rate of probes. That falls while a queue
// stands, and rises while none does. Pushes cannot be held back, so their bands are widened instead.
//
// The other processes have a rate too, which starts low and rises quickly. It holds back only what can wait, so that a narrow link
// shows itself before it is full. What cannot wait keeps only to a window, which is a few times what the links have lately carried.
//
// The invariant: nothing here decides what is true. A wrong rate costs time or answers. The package does no I/O, and is told the time.
package flow

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	// The rates change once in each Step, and probes are given their turns that far ahead.
	Step = 100 * time.Millisecond
	// The open rate starts at a probe of each sensor in firstPass, or at leastOpen a second. It returns there by openHalfLife.
	firstPass, leastOpen, openHalfLife = 6 * time.Second, 200.0, 2 * time.Second
	// The narrow rate is never below leastNarrow, or nothing might show that the link has room again.
	leastNarrow = 50.0
	// A queue cuts the rate to backOff of itself, or less. While probes wait, it then rises in each step by creep.
	// It rises by leap after creepFor, or if modest callers wait too.
	backOff, creep, leap, creepFor = 0.85, 1.02, 1.3, 2500 * time.Millisecond
	// Behind a narrow link, sums may have a sensor push in mostPushes of its samples. That halves, down to leastPushes, while pushes keep a queue going.
	mostPushes, leastPushes = 0.1, 0.01
)

// pace is a rate of probes, and those that have yet to have their time.
type pace struct {
	rate, owed float64
	// These have come in the present step.
	replies, pushes float64
}

// room is how many probes would have their turns within a time from the start of the step.
func (p *pace) room(within time.Duration) float64 { return p.rate*within.Seconds() - p.owed }

// endStep reports how long the probes that were known at its start would have taken.
func (p *pace) endStep(took time.Duration) (backlog time.Duration) {
	backlog = time.Duration(p.owed / p.rate * float64(time.Second))
	// Those that nothing held back must not lock the others out for long.
	p.owed, p.replies, p.pushes = min(max(0, p.owed-p.rate*took.Seconds()), p.rate*longestTurn.Seconds()), 0, 0
	return backlog
}

// Control is the rates of one field. Every server has its own, and tells it of all the servers' probes.
type Control struct {
	open, narrow pace
	window       window
	// all takes the frames of every process, so it soon senses a queue that they share, however seldom each speaks.
	all queue
	// part is how much of the site this field is.
	part      float64
	firstRate float64
	stepFrom  clock.Time
	// A queue last stood at queuedAt. The rate is not cut again before cutAt, since its last cut cannot have shown by then.
	queuedAt, cutAt clock.Time
	// Some link last showed that it is narrow at narrowAt, and full at fullAt. The rate rises quickly from leapAt on.
	narrowAt, fullAt, leapAt clock.Time
	// replyRate and pushRate are what has lately come over the narrow links in a second, and openRate the replies over the others.
	replyRate, pushRate, openRate float64
	// heldAt is when probes last had to keep to a rate, and bulkAt when a large plan last sent any.
	heldAt, bulkAt clock.Time
	// uncut is the replies a second that came before the first queue.
	uncut     float64
	pushShare float64
}

// NewControl returns one that knows of no queue.
func NewControl(now clock.Time) Control {
	return Control{
		open: pace{rate: leastOpen}, narrow: pace{rate: leastNarrow}, window: window{least: leastWindow}, part: 1, firstRate: leastOpen, stepFrom: now,
		queuedAt: -clock.Never, cutAt: -clock.Never, narrowAt: -clock.Never, fullAt: -clock.Never, heldAt: -clock.Never, bulkAt: -clock.Never,
	}
}

// SetSize takes the number of sensors, and that of the whole site. Its partitions may well share a link, so each has a part of every allowance.
func (c *Control) SetSize(sensors, ofSite int) {
	c.part = float64(max(1, sensors)) / float64(max(1, sensors, ofSite))
	c.firstRate = max(c.part*leastOpen, float64(sensors)/firstPass.Seconds())
	c.window.least = max(c.part*leastWindow, c.firstRate)
	c.open.rate = max(c.open.rate, c.firstRate)
}

func (c *Control) paceOf(now clock.Time, g *Gauge) *pace {
	if c.IsNarrow(now, g) {
		return &c.narrow
	}
	return &c.open
}

// IsNarrow reports whether a process is behind such a link.
func (c *Control) IsNarrow(now clock.Time, g *Gauge) bool {
	return g.isNarrow(now) || c.all.isNarrow(now)
}

// AnyNarrow reports whether some link has lately had a queue.
func (c *Control) AnyNarrow(now clock.Time) bool { return now < c.narrowAt.Add(memory) }

// Sent notes probes that have been asked of a process. bulk says that they are part of a large plan.
func (c *Control) Sent(now clock.Time, g *Gauge, probes int, bulk bool) {
	if c.advance(now); bulk {
		c.bulkAt = now
	}
	c.paceOf(now, g).owed += float64(probes)
	c.window.asked += float64(probes)
	c.load(g, probes)
}

// Vouched notes a vouch, before its frame. Those alone can fill a link.
func (c *Control) Vouched(g *Gauge) { c.load(g, 1) }

func (c *Control) load(g *Gauge, entries int) {
	g.unseen, c.all.unseen = g.unseen+entries, c.all.unseen+entries
}

// Came notes a process's frame, which took so long from its station until it was applied. pushes counts all that it brings unasked.
func (c *Control) Came(now clock.Time, g *Gauge, delay time.Duration, replies, pushes int) {
	c.advance(now)
	c.load(g, pushes)
	// A queue that comes and goes with the probes is no jitter.
	if g.changes < jitterMemory || c.all.standing(now) == 0 && now >= c.heldAt.Add(emptyAfter) {
		g.learnJitter(now, delay)
	}
	// A short queue is steady when the rate is just right. Partitions that took each other's for the link's own delay would outbid each other.
	leastRise := shortQueue
	if now < c.bulkAt.Add(memory) {
		if leastRise = LongQueue; c.Rations(now, g) {
			leastRise = wire.RationedQueue // Rations would have shortened it, and would otherwise last for as long as the plans.
		}
	}
	wait, slowed := g.waitIn(now, delay, leastRise)
	if c.window.came(max(1, replies+pushes), wait); slowed {
		c.narrow.rate, c.leapAt, c.all.turnsUntil = max(c.narrow.rate, c.uncut), now, min(c.all.turnsUntil, g.turnsUntil)
	}
	if now != g.heardAt { // The frames of a message come together.
		g.rough.note(wait)
		c.all.rough.note(wait)
	}
	switch own, shared := g.note(now, wait, c.part*ownLoad), c.all.note(now, wait, c.part*sharedLoad); {
	case own || shared:
		c.slowDown(now, wait)
	case wait > shortQueue && c.narrow.owed > 0 && c.IsNarrow(now, g):
		// It is only restraint that keeps this queue from standing.
		g.prolong(now)
		c.all.prolong(now)
		c.narrowAt, c.leapAt = now, now.Add(creepFor)
	}
	p := c.paceOf(now, g)
	p.replies, p.pushes = p.replies+float64(replies), p.pushes+float64(pushes)
}

// slowDown takes a queue that has stood so long. What a link delivers then is all that it can carry.
func (c *Control) slowDown(now clock.Time, wait time.Duration) {
	if !c.AnyNarrow(now) {
		c.narrow, c.replyRate, c.pushRate, c.pushShare = pace{rate: math.Inf(1)}, c.openRate, 0, 1
		c.uncut, c.open.rate, c.cutAt = c.openRate, c.firstRate, now
	}
	if wait > LongQueue {
		c.fullAt, c.window.wasFull = now, true
	}
	if c.queuedAt, c.narrowAt, c.leapAt = now, now, now.Add(creepFor); now < c.cutAt {
		return
	}
	kept := min(max(1-wait.Seconds(), 0.5), backOff)
	c.narrow.rate, c.cutAt = max(c.part*leastNarrow, kept*min(c.narrow.rate, c.replyRate/backOff)), now.Add(wait+3*Step)
	// Wider bands mean more probes. That is no gain on a link that is only uneven, or that soon carries each wave of pushes.
	if now < c.bulkAt.Add(memory) {
		if c.pushRate > c.replyRate {
			c.pushShare = max(leastPushes, c.pushShare/2)
		}
		c.pushShare = min(c.pushShare, mostPushes)
	}
}

// advance ends the step, if it is over.
func (c *Control) advance(now clock.Time) {
	took := now.Sub(c.stepFrom)
	if took < Step {
		return
	}
	lately := func(rate, count float64) float64 {
		return (clock.Faded(rate, took-Step, Step) + count/took.Seconds()) / 2
	}
	c.replyRate, c.pushRate, c.openRate = lately(c.replyRate, c.narrow.replies), lately(c.pushRate, c.narrow.pushes), lately(c.openRate, c.open.replies)
	c.window.fade(took)
	if c.stepFrom = now; c.open.endStep(took) > Step*3/4 {
		c.open.rate *= leap
	} else {
		c.open.rate = max(c.firstRate, c.openRate, clock.Faded(c.open.rate, took, openHalfLife))
	}
	backlog := c.narrow.endStep(took)
	if backlog > Step*3/4 {
		c.heldAt = now
	}
	switch {
	case now.Sub(c.queuedAt) < 2*Step:
	case backlog > 3*Step || backlog > Step*3/4 && now >= c.leapAt:
		c.narrow.rate *= leap
	case backlog > Step*3/4:
		c.narrow.rate *= creep
	default:
		c.narrow.rate = max(c.narrow.rate, backOff*c.replyRate)
	}
}

// IsFull reports whether a process's link has lately had a long queue.
func (c *Control) IsFull(now clock.Time, g *Gauge) bool {
	return c.AnyNarrow(now) && max(g.peak(now), c.all.peak(now)) > LongQueue
}

// Wait is the queue that stands between a process and the servers, or zero. overdue says that the process should have spoken by now.
// One that is neither late nor overdue may just be quiet while a slow neighbour speaks, so only its own frames count.
// Room gives it no such credit: the probes of many quiet processes would keep a link that they do share full.
func (c *Control) Wait(now clock.Time, g *Gauge, overdue bool) time.Duration {
	own, shared := g.standing(now), c.all.standing(now)
	if !overdue && g.wait < shared/2 {
		return own
	}
	return max(own, shared)
}

// LimitsPushes reports whether any PushShare may be under 1.
func (c *Control) LimitsPushes(now clock.Time) bool { return c.AnyNarrow(now) || c.window.isUntried() }

// PushShare is the most of its samples in which sums should have one of a process's sensors push. It is 1 unless the link is narrow, or untried.
func (c *Control) PushShare(now clock.Time, g *Gauge) float64 {
	if c.IsNarrow(now, g) {
		return c.pushShare
	} else if c.window.isUntried() {
		return mostPushes
	}
	return 1
}
