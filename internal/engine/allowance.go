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
		kind.stepWork = 0
		if behind && kind != a.small {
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
