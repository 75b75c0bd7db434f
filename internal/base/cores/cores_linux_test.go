package cores

import (
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestThreadsThatShareACoreAreSeenToWait(t *testing.T) {
	var allowed, one unix.CPUSet
	if _, err := os.Stat("/proc/self/schedstat"); err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		t.Skip("this kernel does not tell")
	}
	for core := 0; one.Count() == 0; core++ {
		if allowed.IsSet(core) {
			one.Set(core)
		}
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	var spinners sync.WaitGroup
	var over atomic.Bool
	defer func() { over.Store(true); spinners.Wait() }()
	before := Waited()
	for range 2 {
		spinners.Go(func() {
			runtime.LockOSThread() // The thread ends with the goroutine.
			for _ = unix.SchedSetaffinity(0, &one); !over.Load(); {
			}
		})
	}
	testtool.Within(t, time.Minute, "they have waited", func() bool { return Waited()-before > 50*time.Millisecond })
}
