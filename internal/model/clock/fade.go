package clock

import (
	"math"
	"time"
)

// Faded returns d, halved for each halfLife of its age.
func Faded[T time.Duration | float64](d T, age, halfLife time.Duration) T {
	return T(float64(d) * math.Exp2(-float64(age)/float64(halfLife)))
}
