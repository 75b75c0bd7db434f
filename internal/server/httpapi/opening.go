package httpapi

import (
	"sync"
	"time"
)

// longestOpening is the most that is put down to a handshake. A caller that takes longer has connected ahead of need.
const longestOpening = 100 * time.Millisecond

// opening is the time from accepting a connection until its first request. A caller that connects for a query
// spends that out of the deadline, and so do its other queries that wait for the same connection.
type opening struct {
	accepted time.Time
	ended    sync.Once
	took     time.Duration
}

// end is called for every request, and the first counts.
func (o *opening) end() { o.ended.Do(func() { o.took = time.Since(o.accepted) }) }

// backdate returns when a query is taken to have arrived. Those that waited for the connection come together, so one
// that is as long again behind the first did not. It is a guess, and so never takes over a quarter of the deadline.
func (o *opening) backdate(arrived time.Time, deadlineMs int) time.Time {
	waited := arrived.Sub(o.accepted)
	if waited < 0 || waited > 2*o.took || o.took > longestOpening {
		return arrived
	}
	// Before it was accepted, the connection spent one and a half round trips on TCP's handshake. The opening took about one.
	return arrived.Add(-min(waited+o.took*3/2, time.Duration(deadlineMs)*time.Millisecond/4))
}
