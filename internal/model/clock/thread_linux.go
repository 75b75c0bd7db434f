package clock

import (
	"time"

	"golang.org/x/sys/unix"
)

// ThreadTime names the calling thread, and returns the CPU time that it has used. The name is zero if the system cannot tell.
func ThreadTime() (thread int, used time.Duration) {
	for {
		if thread, used = unix.Gettid(), kernelClock(unix.CLOCK_THREAD_CPUTIME_ID); thread == unix.Gettid() {
			return thread, used
		}
	}
}

// ProcessTime is the CPU time that all threads have used, or zero if the system cannot tell.
func ProcessTime() time.Duration { return kernelClock(unix.CLOCK_PROCESS_CPUTIME_ID) }
