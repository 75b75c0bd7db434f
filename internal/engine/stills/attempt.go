package stills

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
)

// Attempt is a query's round at a still. It only ever answers, so it must be given up in time for a fresh one.
type Attempt struct {
	Request          *api.Request
	Goal             tally.Goal
	Gathers, Recurs  bool
	Instant, ReplyBy clock.Time
	// Batch is how long to allow for probing its slowest sensor.
	Batch time.Duration
	// Slowed is that time for a sensor that has become much slower than the inventory says, or zero.
	Slowed time.Duration
}

func (at *Attempt) deadline() time.Duration {
	return time.Duration(at.Request.DeadlineMs) * time.Millisecond
}

// spare is the time to keep for a fresh round's probes, or zero if the deadline has room for only one round's.
func (at *Attempt) spare() time.Duration {
	if spare := 2 * at.deadline() / 5; spare >= max(2*at.Batch, Age-Every)*3/4 {
		return spare
	}
	return 0
}

// LeaveBy keeps at least the time for a fresh refusal.
func (at *Attempt) LeaveBy() clock.Time {
	if at.Gathers {
		return at.ReplyBy
	}
	return at.ReplyBy.Add(-max(at.spare(), min(at.deadline()/16, 40*time.Millisecond)))
}

// Judge reports whether the totals of its sets show that it should end now, and gives the stage that follows whenever it does.
func (at *Attempt) Judge(now clock.Time, a tally.Arithmetic, sets int, total func(set int) *tally.Total) (next Stage, ends bool) {
	// Later reports go on widening a still. One that they have already spoilt is not worth a query's only chance to probe.
	onlyChance := !at.Gathers && at.spare() == 0 && at.deadline() >= Deadline && now.Sub(at.Instant) > Deadline
	// With a sensor in trouble, a fresh round may need all the time that there is. A short deadline has too little for one anyway.
	wary := !at.Gathers && at.deadline() >= Deadline
	if wary && at.Slowed > at.deadline()/3 {
		return at.Blocked(now), true
	}
	for i := 0; i < sets && !a.Ranked; i++ {
		goal, t := at.Goal.In(i), total(i)
		if t.Blockers > t.Spent+t.Coming+t.Doubtful && !goal.MetBy(t.BoundsWithin(a, 0)) {
			return at.Blocked(now), true
		}
		ends = ends || wary && t.Blockers > t.Spent && !goal.Expects(a, t)
		ends = ends || onlyChance && t.Spent > 0 && !a.Extreme && !goal.MetBy(t.BoundsWithin(a, t.SpentWidth(a)))
	}
	return Quietly, ends
}

// Blocked is the stage that follows if some sensors cannot be tightened. It needs the others as narrow as they can be, while that lasts.
// A question that does not recur is not worth taking them from the stills.
func (at *Attempt) Blocked(now clock.Time) Stage {
	if at.Recurs && at.ReplyBy.Sub(now) > at.deadline()/2 {
		return AsFresh
	}
	return Quietly
}
