// Package cores tells how many cores a process has, and how much it waits for them.
package cores

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"time"
)

// Count is how many the process can use at once.
func Count() int { return min(runtime.GOMAXPROCS(0), runtime.NumCPU()) }

// KeepSpareThread has a process with one core run goroutines on two threads, as Go does under a container's limit of one.
// With one thread, a goroutine that is preempted goes to a queue that gets one turn in 61, and can stay there for 100 ms.
func KeepSpareThread() {
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) == 1 {
		runtime.GOMAXPROCS(2)
	}
}

// Waited is the time for which the threads that are alive have been ready to run, and had no core. Only Linux tells that.
// It takes about 10 µs for each thread.
func Waited() (sum time.Duration) {
	threads, _ := os.ReadDir("/proc/self/task") // Elsewhere there are none.
	for _, thread := range threads {
		text, _ := os.ReadFile("/proc/self/task/" + thread.Name() + "/schedstat") // It may have ended.
		if fields := bytes.Fields(text); len(fields) > 1 {
			waited, _ := strconv.ParseInt(string(fields[1]), 10, 64) // Zero will do.
			sum += time.Duration(waited)
		}
	}
	return sum
}
