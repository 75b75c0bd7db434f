package engine

import (
	"sync"
	"sync/atomic"
)

const (
	// helpers is the most goroutines that share a job.
	helpers = 6
	// Waking the others costs more than it saves, unless the engine is busy for over sharedLoad of the time.
	sharedLoad = 0.3
)

// goroutines is how many should share the routine work of a step.
func (e *Engine) goroutines() int {
	if e.load.busy > sharedLoad || e.load.behind {
		return helpers
	}
	return 1
}

// inParallel does n tasks on the calling goroutine and on goroutines-1 others. It does not wait for one that is slow to start.
func inParallel(goroutines, n int, task func(i int)) {
	var next atomic.Int64
	var left sync.WaitGroup
	left.Add(n)
	work := func() {
		for i := int(next.Add(1)) - 1; i < n; i = int(next.Add(1)) - 1 {
			task(i)
			left.Done()
		}
	}
	for range goroutines - 1 {
		go work()
	}
	work()
	left.Wait()
}
