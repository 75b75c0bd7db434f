package clock

import (
	"math"
	"time"

	"golang.org/x/sys/unix"
)

// suspendedSinceBoot errs low by the time between two readings, so it takes the best of a few.
func suspendedSinceBoot() time.Duration {
	best := time.Duration(math.MinInt64)
	for range 4 {
		best = max(best, kernelClock(unix.CLOCK_BOOTTIME)-kernelClock(unix.CLOCK_MONOTONIC))
	}
	return best
}

func kernelClock(id int32) time.Duration {
	var reading unix.Timespec
	if err := unix.ClockGettime(id, &reading); err != nil {
		panic(err) // Every kernel that Go runs on has both clocks.
	}
	return time.Duration(reading.Nano())
}
