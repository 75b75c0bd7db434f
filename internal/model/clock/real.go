package clock

import (
	"context"
	"time"
)

// Only the code that owns sockets and timers uses this file. Decisions are told the time.

var origin = time.Now()

// Now reads this process's monotonic clock. Unlike Go's own, it runs on while the machine is suspended:
// a clock that lost that time would take an old sample for the current one.
func Now() Time {
	now := time.Now()
	awake := now.Sub(origin)
	return Time(awake + suspends.total(now.Round(0).Sub(origin)-awake))
}

// FromWall is when this process's clock will read the given wall time. A process that is descheduled between
// reading the two clocks finds it too late, so this takes the earliest of a few.
func FromWall(wall time.Time) Time {
	earliest := Never
	for range 4 {
		left := time.Until(wall.Round(0))
		earliest = min(earliest, Now().Add(left))
	}
	return earliest
}

// Sleep waits for d, and reports false as soon as ctx has ended.
func Sleep(ctx context.Context, d time.Duration) bool {
	if d > 0 {
		select {
		case <-ctx.Done():
		case <-time.After(d):
		}
	}
	return ctx.Err() == nil
}
