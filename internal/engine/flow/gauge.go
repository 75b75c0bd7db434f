package flow

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A frame that has waited over shortQueue is late. A queue stands once all frames have been late for standFor.
	shortQueue, standFor = 30 * time.Millisecond, 80 * time.Millisecond
	// A link is full if its queue has reached LongQueue. One that is shorter harms only short deadlines.
	LongQueue = 250 * time.Millisecond
	// A queue that has brought no frame for emptyAfter, or for as long as it was, has cleared.
	emptyAfter = 500 * time.Millisecond
	// A link counts as narrow, or full, until it has had no queue for memory.
	memory = 5 * time.Second
	// Processes take turns for turnsFor after a queue of over turnsAbove. A shorter wait may be only unevenness, which turns would add to.
	turnsAbove, turnsFor = 100 * time.Millisecond, time.Minute
	// A delay that is the same in three spans of steadyFor is the link's own. Restraint would have changed a queue by then.
	steadyFor = 500 * time.Millisecond
	// An uneven link delays a frame by up to jitterReach times its jitter, which is averaged over jitterMemory messages.
	jitterReach, jitterMemory = 3, 16
	// It takes so many probes, pushes and vouches to make a queue, for one process and for a whole site. They fade by loadHalfLife.
	// Late frames after fewer are the link's own trouble, which holding back would not mend.
	ownLoad, sharedLoad, loadHalfLife = 100, 200, 3 * time.Second
)

// queue is what some frames have lately waited in. The zero queue has been empty.
type queue struct {
	// The last frame came at heardAt, and had waited so long.
	wait    time.Duration
	heardAt clock.Time
	// None of the frames since lateSince has been prompt.
	lateSince clock.Time
	// It last stood at stoodAt, if it has ever been narrow. longest is the most that it has been since.
	stoodAt clock.Time
	narrow  bool
	longest time.Duration
	// turnsUntil is zero unless it has stood at over turnsAbove.
	turnsUntil clock.Time
	rough      roughness
	// load is what has been put in it, apart from the latest, which is counted when a frame next comes.
	load   clock.Count
	unseen int
}

// note takes a frame's wait, and reports whether the queue stands.
func (q *queue) note(now clock.Time, wait time.Duration, leastLoad float64) (stands bool) {
	if q.unseen > 0 {
		q.load.Add(now, float64(q.unseen), loadHalfLife)
		q.unseen = 0
	}
	if wait <= shortQueue || q.latest(now) <= shortQueue || !q.isNarrow(now) && q.load.At(now, loadHalfLife) < leastLoad {
		q.lateSince = now
	}
	if q.wait, q.heardAt = wait, now; !q.stands() {
		return false
	}
	if q.longest = max(wait, q.peak(now)); wait > turnsAbove {
		q.turnsUntil = now.Add(turnsFor)
	}
	q.narrow, q.stoodAt = true, now
	return true
}

func (q *queue) hasTurns(now clock.Time) bool { return q.turnsUntil != 0 && now < q.turnsUntil }

func (q *queue) stands() bool { return q.heardAt.Sub(q.lateSince) >= standFor }

// latest is the last frame's wait, unless that is over.
func (q *queue) latest(now clock.Time) time.Duration {
	if now.Sub(q.heardAt) > max(emptyAfter, q.wait) {
		return 0
	}
	return q.wait
}

// standing is latest, unless that may have been a stray.
func (q *queue) standing(now clock.Time) time.Duration {
	if !q.stands() {
		return 0
	}
	return q.latest(now)
}

func (q *queue) prolong(now clock.Time) {
	if q.isNarrow(now) {
		q.stoodAt = now
	}
}

func (q *queue) isNarrow(now clock.Time) bool { return q.narrow && now.Sub(q.stoodAt) < memory }

// peak is the longest that it has lately stood at, or zero.
func (q *queue) peak(now clock.Time) time.Duration {
	if !q.isNarrow(now) {
		return 0
	}
	return q.longest
}

// Gauge senses the queue of one field process. The zero Gauge has seen none.
type Gauge struct {
	queue
	// usual is the link's own delay, and last that of the latest frame.
	usual, last time.Duration
	// jitter is the mean change from one message's delay to the next. It rests on so many changes.
	jitter, change time.Duration
	changes        int
	// least is the shortest delay since spanFrom, and in each of the spans before.
	least    [3]time.Duration
	spanFrom clock.Time
	begun    bool
	// Until rationedUntil, the delay is what the process makes it, and says nothing of the link's own.
	rationedUntil clock.Time
}

// Rationed notes that the process keeps the queue short by holding frames back.
func (g *Gauge) Rationed(now clock.Time) { g.rationedUntil = now.Add(3 * steadyFor) }

// IsRationed reports whether it has lately said so.
func (g *Gauge) IsRationed(now clock.Time) bool { return g.rationedUntil != 0 && now < g.rationedUntil }

// LastWait is how long the latest frame was in a queue.
func (g *Gauge) LastWait() time.Duration { return g.wait }

// LongDelay is how long the latest frame took if that was over LongQueue, for any cause but jitter. Otherwise it is zero.
func (g *Gauge) LongDelay(now clock.Time) time.Duration {
	if delay := g.usual + g.wait; delay > LongQueue && now.Sub(g.heardAt) <= max(emptyAfter, delay) {
		return delay
	}
	return 0
}

// waitIn is how much of a frame's delay was spent in a queue. slowed says that what had seemed one has turned out to be the link's own delay,
// which it can only if it is over leastRise.
func (g *Gauge) waitIn(now clock.Time, delay, leastRise time.Duration) (wait time.Duration, slowed bool) {
	if !g.begun {
		g.begun, g.usual, g.least, g.spanFrom = true, delay, [...]time.Duration{delay, delay, delay}, now
	}
	if now.Sub(g.spanFrom) >= steadyFor {
		low, high := slices.Min(g.least[:]), slices.Max(g.least[:])
		if rise := low - g.usual; rise > leastRise && high-low < max(shortQueue, rise/8)/2 && !g.IsRationed(now) {
			if g.usual, slowed = low, true; rise > LongQueue {
				g.turnsUntil = 0
			}
		}
		g.least, g.spanFrom = [...]time.Duration{delay, g.least[0], g.least[1]}, now
	}
	g.usual, g.least[0], g.last = min(g.usual, delay), min(g.least[0], delay), delay
	return delay - g.usual - max(0, jitterReach*g.jitter-shortQueue), slowed
}

// learnJitter must come before waitIn. It counts only a change that is undone, since a queue grows or shrinks for many frames in a row.
func (g *Gauge) learnJitter(now clock.Time, delay time.Duration) {
	if !g.begun || now == g.heardAt || g.IsRationed(now) {
		return
	}
	change, before := delay-g.last, g.change
	if g.change = change; change > 0 && before > 0 || change < 0 && before < 0 {
		return
	}
	g.changes = min(g.changes+1, jitterMemory)
	g.jitter += (min(change.Abs(), before.Abs(), 4*g.jitter+2*shortQueue) - g.jitter) / time.Duration(max(g.changes, jitterMemory/4))
}
