package line

import (
	"context"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

// BeatPause is no whole number of seconds, at which a bit that toggles could seem still.
func BeatPause(within time.Duration) time.Duration {
	return min(within/4, max(750*time.Millisecond, within/13))
}

// LongestWaitForBeat leaves a sample on time, which it is for 5 s.
const LongestWaitForBeat = 3 * time.Second

// BeatsNeeded is two because a gateway may poll the heartbeat and the values apart, in any order.
// Only between two beats is it sure to have polled the values.
const BeatsNeeded = 2

// Prepare sleeps until the next read is due, and reports whether ctx is still alive.
// Meanwhile it clears the line, and reads ahead for as many beats as that read would have no time to wait for.
func (r *Reader) Prepare(ctx context.Context, last Reply, due clock.Time) bool {
	if slices.ContainsFunc(last.Readings, func(r Reading) bool { return r.Untidy }) {
		r.tidy(ctx, due)
	}
	var within time.Duration
	if r.Line != nil {
		if register, ok := r.Request.Sources[0].(source.Register); ok {
			within = register.Heartbeat.Within
		}
	}
	if within > 0 && r.Request.Period > LongestWaitForBeat {
		ahead, cancel := context.WithTimeout(ctx, due.Sub(clock.Now()))
		defer cancel()
		beat := within - BeatPause(within)/2
		for n := BeatsNeeded - int(LongestWaitForBeat/within); n > 0; n-- {
			since := due.Add(-time.Duration(n) * beat)
			last = r.catchBeat(ahead, last, since, since.Add(beat))
		}
	}
	return clock.Sleep(ctx, due.Sub(clock.Now()))
}

// catchBeat sees that a read at until can prove a beat after since. A read at since does that for a counter,
// and halving the time that is left catches the last change of one that toggles.
func (r *Reader) catchBeat(ctx context.Context, last Reply, since, until clock.Time) Reply {
	unproven := func(r Reading) bool { return r.Err == nil && r.BeatAfter < since }
	for slices.ContainsFunc(last.Readings, unproven) && until.Sub(clock.Now()) > LongestWaitForBeat/2 {
		pause := since.Sub(clock.Now())
		if pause <= 0 {
			pause = until.Sub(clock.Now()) / 2
		}
		clock.Sleep(ctx, pause)
		last = r.read(ctx, false)
	}
	return last
}
