package clock

import (
	"context"
	"time"
)

// Only the code that owns sockets and timers uses this file. Decisions are told the time.

var origin = time.Now()

// Now reads this process's monotonic clock.
func Now() Time { return Time(time.Since(origin)) }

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
