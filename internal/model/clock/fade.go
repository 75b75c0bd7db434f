package clock

import (
	"math"
	"time"
)

// Faded returns d, halved for each halfLife of its age.
func Faded[T time.Duration | float64](d T, age, halfLife time.Duration) T {
	return T(float64(d) * math.Exp2(-float64(age)/float64(halfLife)))
}

// Count is a number of events that fades. The zero Count is of none. It must be given the same half-life each time.
type Count struct {
	events float64
	from   Time
}

// At is what is left of it.
func (c *Count) At(now Time, halfLife time.Duration) float64 {
	if now <= c.from || c.events == 0 {
		return c.events
	}
	return Faded(c.events, now.Sub(c.from), halfLife)
}

// Add takes events away if their number is negative, down to none.
func (c *Count) Add(now Time, events float64, halfLife time.Duration) {
	if c.events == 0 {
		c.from = now
	}
	c.events, c.from = max(0, c.At(now, halfLife)+events), max(now, c.from)
}
