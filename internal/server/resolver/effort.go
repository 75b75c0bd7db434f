package resolver

import "time"

// No step of a search takes over slowestStep times its counted cost, unless the server stood still in it.
const slowestStep = 4

// effort is the time that a search has really had. Neither its waits for a turn nor a stall of the server count.
type effort struct {
	had   time.Duration
	since time.Time
}

func (e *effort) resume() { e.since = time.Now() }

// step ends one that costs so much.
func (e *effort) step(cost time.Duration) { e.had += min(time.Since(e.since), slowestStep*cost) }
