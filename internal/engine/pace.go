package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
)

// Work is counted at these nominal prices, not timed, so that the same inputs always give the same outputs.
const (
	glanceWork  = 4 * time.Nanosecond
	partWork    = 80 * time.Nanosecond
	sensorWork  = 20 * time.Nanosecond
	outlookWork = 40 * time.Nanosecond
	probeWork   = 200 * time.Nanosecond
)

const (
	// A question over more than largeSensors sensors is large.
	largeSensors = 4096
	// Large questions together get one part in largeRest of the time. Small ones may have all that frames leave.
	largeRest, smallRest = 2, 1
	// burst is the most time that an allowance saves up, and so about the longest that rounds keep frames waiting.
	burst = 6 * time.Millisecond
	// overdraft is what an allowance may owe for the last look at rounds that are out of time.
	overdraft = 20 * time.Millisecond
	// selfRest keeps one lane, or one round, from using more than a small part of an allowance.
	selfRest = 16
)

// allowance is a share of the engine's time. Rounds that it holds back lose little: their queries gather,
// and the frames that they await are applied meanwhile, so there is less to do when their turn comes.
type allowance struct {
	rest   time.Duration
	freeAt clock.Time
}

func (a *allowance) free(now clock.Time) bool { return now >= a.freeAt }

func (a *allowance) exhausted(now clock.Time) bool { return a.freeAt.Sub(now) > overdraft }

// charge bills the lane's allowance for the work done since the last charge, and returns that work.
func (e *Engine) charge(now clock.Time, l *lane) time.Duration {
	work, a := e.unbilled, l.allowance
	e.unbilled, a.freeAt = 0, max(a.freeAt, now.Add(-burst)).Add(a.rest*work)
	return work
}

// restAfter is how long a lane or a round of it should pause after some work.
func (l *lane) restAfter(work time.Duration) time.Duration { return min(selfRest*work, l.deadline/8) }
