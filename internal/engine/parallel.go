package engine

import (
	"sync"
	"sync/atomic"
)

// helpers is the most goroutines that share a job.
const helpers = 4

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
