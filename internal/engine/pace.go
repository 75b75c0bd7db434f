package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
)

// Work is counted at these nominal prices, not timed, so that the same inputs at the same times give the same outputs.
const (
	rollWork    = time.Nanosecond
	sketchWork  = 3 * time.Nanosecond
	keptWork    = 15 * time.Nanosecond
	partWork    = 150 * time.Nanosecond
	sensorWork  = 6 * time.Nanosecond
	outlookWork = 60 * time.Nanosecond
	probeWork   = 500 * time.Nanosecond
	roundWork   = 2 * time.Microsecond
	lookWork    = 500 * time.Nanosecond
	queryWork   = 3 * time.Microsecond
	frameWork   = time.Microsecond
	entryWork   = 300 * time.Nanosecond
)

const (
	// A question over more than largeSensors sensors is large.
	largeSensors = 4096
	// Large questions that recur get one part in largeRest of the time, and the other large ones one in rareRest.
	// Small ones may have all that frames leave.
	largeRest, rareRest, smallRest = 1.5, 2, 1
	// burst is the most time that an allowance saves up, and so about the longest that rounds keep frames waiting.
	burst = 6 * time.Millisecond
	// overdraft is what an allowance may owe for the last look at rounds that are out of time.
	overdraft = 20 * time.Millisecond
	// selfRest keeps one lane, or one round, from using more than a small part of an allowance.
	selfRest = 16
	// busiestRest is the least that they pause when the engine has no time to spare.
	busiestRest = 20 * time.Millisecond
	maxMarkup   = 8
	// longStep is so long that the next input, or the next tick, is sure to be waiting at its end.
	longStep   = 2 * time.Millisecond
	maxStepLag = 25 * time.Millisecond
	// loadMemory is the time over which the engine's load is averaged.
	loadMemory = 100 * time.Millisecond
	// syncGap is the longest pause in the snapshots with which stations greet a new engine.
	syncGap = 30 * time.Millisecond
)

// allowance is a share of the engine's time. Rounds that it holds back lose little: their queries gather,
// and the frames that they await are applied meanwhile, so there is less to do when their turn comes.
type allowance struct {
	rest   float64
	freeAt clock.Time
	// markup is how many times its nominal price work has lately taken. stepWork is what the last step was charged.
	markup   float64
	stepWork time.Duration
}

func newAllowance(now clock.Time, rest float64) allowance {
	return allowance{rest: rest, freeAt: now, markup: 1}
}

// checkPrices must be the first to see the time after a step. If the step was a long one, that tells how long it really
// took, which depends on the machine and on how much of the evidence its caches hold.
func (e *Engine) checkPrices(now clock.Time) {
	if charged := e.small.stepWork + e.large.stepWork + e.rare.stepWork; charged > longStep {
		ratio := min(maxMarkup, float64(now.Sub(e.steppedAt))/float64(charged))
		for _, a := range [...]*allowance{&e.small, &e.large, &e.rare} {
			overrun := scaled(a.stepWork, max(0, ratio-1))
			a.freeAt = a.freeAt.Add(scaled(overrun, a.rest))
			e.load.add(overrun)
			a.markup = max(1, min(maxMarkup, a.markup*(1+(ratio-1)*float64(a.stepWork)/float64(charged)/16)))
		}
	}
	e.small.stepWork, e.large.stepWork, e.rare.stepWork = 0, 0, 0
}

func (a *allowance) free(now clock.Time) bool { return now >= a.freeAt }

func (a *allowance) exhausted(now clock.Time) bool { return a.freeAt.Sub(now) > overdraft }

// charge bills the lane's allowance for the work done since the last charge, and returns that work.
func (e *Engine) charge(now clock.Time, l *lane) time.Duration {
	a := l.allowance
	work := scaled(e.unbilled, a.markup)
	a.stepWork += work
	e.unbilled, a.freeAt = 0, max(a.freeAt, now.Add(-burst)).Add(scaled(work, a.rest))
	e.load.add(work)
	return work
}

// load is the share of recent time that has gone to work.
type load struct {
	work time.Duration
	at   clock.Time
}

func (l *load) add(work time.Duration) { l.work += work }

func (l *load) share() float64 { return min(1, float64(l.work)/float64(loadMemory)) }

func (l *load) fade(now clock.Time) {
	l.work, l.at = scaled(l.work, 1/(1+float64(now.Sub(l.at))/float64(loadMemory))), now
}

// restAfter is how long a lane, or a round of it, should pause after some work. The busier the engine, the longer
// the pause, so that more queries share each round well before any has to be refused.
func (e *Engine) restAfter(l *lane, work time.Duration) time.Duration {
	busy := e.load.share()
	strain := busy * busy * busy
	return min(scaled(work, selfRest*(1+256*strain))+scaled(busiestRest, strain), l.deadline/10)
}

// syncing reports whether stations are still greeting this engine. A large question would be tallied in vain, and delay them.
func (e *Engine) syncing(now clock.Time) bool { return e.unsynced > 0 && now.Sub(e.syncedAt) < syncGap }

func (e *Engine) noteStep(elapsed time.Duration) {
	e.stepLag = max(min(elapsed-2*longStep, maxStepLag), scaled(e.stepLag, max(0, 1-float64(elapsed)/float64(3*loadMemory))))
}

// lastChance reports whether a reply must be made in this step. While steps are long,
// one made in the next would leave too late, and give way to its server's refusal from the limits.
func (e *Engine) lastChance(now, replyBy clock.Time, l *lane) bool {
	return now.Add(min(2*e.stepLag, l.deadline/5)) >= replyBy
}
