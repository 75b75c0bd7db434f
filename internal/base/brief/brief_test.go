package brief

import (
	"runtime"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestOneGoroutineHoldsItAtATimeAndNoneIsLeftAsleep(t *testing.T) {
	const goroutines, each = 16, 5000
	var m Mutex
	var all sync.WaitGroup
	count := 0
	for range goroutines {
		all.Go(func() {
			for i := range each {
				m.Lock()
				was := count
				if i%50 == 0 {
					runtime.Gosched() // The others then have to sleep.
				}
				count = was + 1
				m.Unlock()
			}
		})
	}
	if all.Wait(); count != goroutines*each {
		t.Errorf("it counted %d", count)
	}
}

// With one thread, the sleeper runs only when the holder lets it.
func TestHolderKeepsItsCoreHoweverLongAnotherHasWaited(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	const tries = 10
	kept := 0
	for range tries {
		var m Mutex
		var other sync.WaitGroup
		passed := false
		m.Lock()
		other.Go(func() {
			m.Lock()
			defer m.Unlock()
			passed = true
		})
		testtool.Eventually(t, "the other waits", func() bool { return m.state.Load() == awaited })
		for range 3 {
			time.Sleep(2 * time.Millisecond)
			m.Unlock()
			m.Lock()
		}
		if !passed {
			kept++
		}
		m.Unlock()
		other.Wait()
	}
	if kept == 0 { // The runtime may take the core away now and then.
		t.Errorf("the lock was handed over in all %d tries", tries)
	}
}
