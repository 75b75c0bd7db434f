package opcua

import (
	"time"

	"halden.example/bracket/internal/clock"
)

// forever is the age of a stamp that cannot be dated.
const forever = 100 * 365 * 24 * time.Hour

// ageing keeps a stamp that stands still from growing younger when the server's clock is set back, or reaches it.
type ageing struct {
	stamp time.Time
	// It was that old at this time on the station's clock.
	age time.Duration
	at  clock.Time
}

// of takes the age that the server's clock gives.
func (a *ageing) of(stamp time.Time, age time.Duration, c serverClock) time.Duration {
	if stamp.Equal(a.stamp) {
		age = max(age, a.age+max(0, c.asked.Sub(a.at)))
	}
	*a = ageing{stamp, min(age, forever), c.asked.Add(c.roundTrip)}
	return age
}

// isOfThisTick reports whether a clock of whole seconds can have had no later stamp to give.
func (a *ageing) isOfThisTick(c serverClock) bool {
	return a.stamp.Equal(c.repliedAt) && a.stamp.Nanosecond() == 0 && a.age < time.Second
}
