package client

import (
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/clock"
)

// A round trip that is older than tripLasts may be of a slow spell, and would cost a query its time.
const tripLasts = 10 * time.Second

// trips is how long the latest health checks took. Only the monitor notes them.
type trips struct {
	last      time.Duration
	least, at atomic.Int64
}

// note takes the lesser of two, since the first has opened a connection and any may have met a pause.
func (t *trips) note(took time.Duration) {
	t.least.Store(int64(min(t.last, took)))
	t.at.Store(int64(clock.Now()))
	t.last = took
}

// roundTripMs is zero if it is not known.
func (t *trips) roundTripMs() int64 {
	if clock.Now().Sub(clock.Time(t.at.Load())) > tripLasts {
		return 0
	}
	return time.Duration(t.least.Load()).Milliseconds()
}
