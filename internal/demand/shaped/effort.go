package shaped

import (
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// visitTime is about how long a look at one member of a set takes, and solveVisits what a panelist adds to each try at a price.
	visitTime, solveVisits = 60 * time.Nanosecond, 3
	// One kind of pass may take one part in effortShare of the time, and save up for effortBurst of work.
	effortShare, effortBurst = 16, 10 * time.Millisecond
)

// effort caps the passes over sets' members. They run inside acknowledgements and probes, and a sensor may be in
// dozens of sets. Past the cap, terms come from the last prices. Work is counted, not timed, so that a simulation repeats.
type effort struct {
	// paidAt is when the work so far will have been earned.
	paidAt clock.Time
}

func (e *effort) allowed(now clock.Time) bool { return e.paidAt <= now.Add(effortShare*effortBurst) }

func (e *effort) spend(now clock.Time, visits int) {
	e.paidAt = max(e.paidAt, now).Add(time.Duration(visits) * visitTime * effortShare)
}
