package engine

import (
	"sync"
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// A question over more than largeSensors sensors is large.
	largeSensors = 4096
	// In a step, each kind of question may keep the others waiting for a few slices, or for one round if that takes longer.
	slice = 5 * time.Millisecond
	// An allowance saves up at most savings, which absorbs a stray delay. One that owes as much is exhausted.
	savings = 100 * time.Millisecond
	// Time that nobody used goes idleWorth times over to each allowance, so they bind only while the engine is nearly full.
	idleWorth = 3
	// selfRest keeps one lane, or one round, from using more than a small part of an allowance.
	selfRest = 16
	// loadMemory is the time over which the engine's load is averaged.
	loadMemory = 100 * time.Millisecond
	// syncGap is the longest pause in the snapshots with which stations greet a new engine, and firstSync the longest wait for the first.
	syncGap, firstSync = 30 * time.Millisecond, 200 * time.Millisecond
)

// allowance is one part in rest of the engine's time. Rounds that it holds back lose little: their queries gather,
// and the frames that they await are applied meanwhile, so there is less to do when their turn comes.
type allowance struct {
	rest   float64
	slice  time.Duration
	freeAt clock.Time
	// stepWork is what the present step has spent.
	stepWork time.Duration
	// spare is finished rounds, whose memory suits the next of their kind.
	spare sync.Pool
}

// allowances divides the time between small questions, large ones that recur, the other large ones, and glances.
type allowances struct{ small, large, rare, glances *allowance }

func newAllowances(now clock.Time) allowances {
	part := func(rest float64, slice time.Duration) *allowance {
		return &allowance{rest: rest, slice: slice, freeAt: now.Add(-savings)}
	}
	return allowances{small: part(1, 4*slice), large: part(2, 2*slice), rare: part(4, slice), glances: part(8, slice)}
}

func (a *allowances) kinds() [4]*allowance {
	return [...]*allowance{a.small, a.large, a.rare, a.glances}
}

// beginStep leaves no time for large questions while inputs are waiting, since those are what their rounds would wait for.
func (a *allowances) beginStep(behind bool) {
	for _, kind := range a.kinds() {
		if kind.stepWork = 0; behind && kind != a.small {
			kind.stepWork = kind.slice
		}
	}
}

func (a *allowance) free(now clock.Time) bool { return now >= a.freeAt && a.stepWork < a.slice }

func (a *allowance) exhausted(now clock.Time) bool { return a.freeAt.Sub(now) > savings }

func (a *allowance) spend(now clock.Time, work time.Duration) {
	a.stepWork, a.freeAt = a.stepWork+work, max(a.freeAt, now.Add(-savings)).Add(scaled(work, a.rest))
}

// lap is the stopwatch's time since the last lap.
func (e *Engine) lap() time.Duration {
	since := e.lapped
	e.lapped = e.Stopwatch()
	return e.lapped.Sub(since)
}

// charge bills an allowance for the time since the last lap, and returns that time.
func (e *Engine) charge(now clock.Time, a *allowance) time.Duration {
	work := e.lap()
	a.spend(now, work)
	return work
}

// load is how hard the engine's goroutine has lately worked. It stays at nothing in virtual time.
type load struct {
	// busy is the share of the time, and stint the gap between the two steps that a random moment falls between.
	busy  float64
	stint time.Duration
	// behind says that inputs are waiting.
	behind bool
}

// strain is near zero until the engine is nearly full, and then rises to one.
func (l *load) strain() float64 { return l.busy * l.busy * l.busy }

// Worked says how long the caller has rested and worked since the last call, and whether inputs are still waiting.
func (e *Engine) Worked(idle, busy time.Duration, behind bool) {
	e.load.behind = behind
	for _, a := range e.kinds() {
		a.freeAt = max(-clock.Never, a.freeAt.Add(-scaled(idle, idleWorth*a.rest)))
	}
	if span := idle + busy; span > 0 {
		weight, share := float64(span)/float64(span+loadMemory), float64(busy)/float64(span)
		e.load.busy += weight * (share - e.load.busy)
		e.load.stint += scaled(span-e.load.stint, weight)
	}
}

// restAfter is how long a lane, or a round of it, should pause after some work. The busier the engine, the longer
// the pause, so that more queries share each round well before any has to be refused.
func (e *Engine) restAfter(l *lane, work time.Duration) time.Duration {
	longest := min(l.deadline/12, longestYield)
	return min(selfRest*work+scaled(longest, e.load.strain()), longest)
}

// syncing reports whether stations are still greeting this engine. A round would be tallied in vain, and delay them.
func (e *Engine) syncing(now clock.Time) bool { return e.unsynced > 0 && now < e.syncDue }

// lastChance reports whether a reply must be made in this step. While steps are long,
// one made in the next would leave too late, and give way to its server's refusal from the limits.
func (e *Engine) lastChance(now, replyBy clock.Time, l *lane) bool {
	return now.Add(min(e.load.stint, l.deadline/5)) >= replyBy
}
