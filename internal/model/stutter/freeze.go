package stutter

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Reading what came during a freeze usually takes under briefCatchUp. LongestCatchUp allows for a kernel that is behind too.
const briefCatchUp, LongestCatchUp = 2 * time.Millisecond, 20 * time.Millisecond

// mostFreezes keeps a caller that is short of CPU, whose every timer is late, from waiting on and on.
const mostFreezes = 3

// Freeze is what one query has seen of its own process being stopped. When that runs again, timers fire before sockets are read,
// so the query would end with nothing, although its reply has come. The zero value has seen none.
type Freeze struct {
	// inARow counts the freezes, each of which came before it had caught up on the last.
	inARow     int
	caughtUpAt clock.Time
}

// Woke takes the time by which the query should have been running again, and the time at which it was.
func (f *Freeze) Woke(due, now clock.Time) {
	late := now.Sub(due)
	at := now.Add(min(max(late/2, briefCatchUp), LongestCatchUp))
	switch {
	case late < briefCatchUp:
	case f.inARow == 0 || due > f.caughtUpAt:
		*f = Freeze{1, at}
	case f.inARow < mostFreezes:
		*f = Freeze{f.inARow + 1, max(at, f.caughtUpAt)}
	}
}

// CatchUp is how long a query that is about to end with nothing should first wait. Ask again after that, until it is zero.
// That may be past its deadline. One that holds a refusal should not wait, since it may be stopped again.
func (f *Freeze) CatchUp(now clock.Time) time.Duration {
	if f.inARow == 0 {
		return 0
	}
	return min(max(0, f.caughtUpAt.Sub(now)), briefCatchUp)
}
