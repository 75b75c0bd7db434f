package opcua

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// forever is the age of a stamp that cannot be dated.
const forever = 100 * 365 * 24 * time.Hour

// ageing keeps a stamp that stands still from growing younger when the server's clock is set back, or reaches it.
type ageing struct {
	stamp time.Time
	// It was that old at this time on the station's clock.
	age time.Duration
	at  clock.Time
	// asked is when the latest read left, and newAfter when the last with another stamp did. follows says that there was one.
	asked, newAfter clock.Time
	follows         bool
}

// of takes the age that the server's clock gives.
func (a *ageing) of(stamp time.Time, age time.Duration, c serverClock) time.Duration {
	if stamp.Equal(a.stamp) {
		age = max(age, a.age+max(0, c.asked.Sub(a.at)))
	} else {
		a.newAfter, a.follows = a.asked, !a.stamp.IsZero()
	}
	a.stamp, a.age, a.at, a.asked = stamp, min(age, forever), c.asked.Add(c.roundTrip), c.asked
	return age
}

// isOfThisTick reports whether a clock of whole seconds can have had no later stamp to give.
func (a *ageing) isOfThisTick(c serverClock) bool {
	return a.stamp.Equal(c.repliedAt) && a.stamp.Nanosecond() == 0 && a.age < time.Second
}

// atMost is how long before the latest read the stamp may have been made, if a clock of whole seconds gave it that age.
func (a *ageing) atMost(age time.Duration) time.Duration {
	if age = max(0, age) + time.Second; a.follows {
		return min(age, a.asked.Sub(a.newAfter))
	}
	return age
}
