package clock

import (
	"math"
	"time"
)

// Faded returns d, halved for each halfLife of its age.
func Faded(d, age, halfLife time.Duration) time.Duration {
	return time.Duration(float64(d) * math.Exp2(-float64(age)/float64(halfLife)))
}
