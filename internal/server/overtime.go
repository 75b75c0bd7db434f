package server

import (
	"runtime"
	"time"
)

const (
	// A turn that takes over briefTurn shows that its node has more to do than it has time for.
	briefTurn = tickEvery
	// longestRest keeps a node's beats and frames going. Its peers suspect it after 40 ms.
	longestRest = 12 * time.Millisecond
)

// overtime is the cores that busy partitions may fill between them. Go looks at timers and sockets only when a core is free,
// so if they filled all, nothing would send the refusals that keep deadlines.
type overtime chan struct{}

func newOvertime() overtime { return make(overtime, max(1, runtime.GOMAXPROCS(0)/2)) }

// await returns once a busy node may take another turn, with what to call after that.
func (o overtime) await(timer *time.Timer) (done func()) {
	timer.Reset(longestRest)
	select {
	case o <- struct{}{}:
		return func() { <-o }
	case <-timer.C:
		return func() {}
	}
}
