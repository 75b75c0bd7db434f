package sensorwire

import "math"

// Reach holds a point's true value at its last good sample, given all the earlier ones and its rate.
// So comparing a sample with it compares that with every earlier one, whatever lies between.
type Reach struct{ Lo, Hi float64 }

// Anywhere is the reach of a point that has had no good sample.
func Anywhere() Reach { return Reach{math.Inf(-1), math.Inf(1)} }

// MoveTo takes the news that the truth is from lo to hi, when it can have moved by at most so much.
// If the result is above zero, it must have moved that much further.
func (r *Reach) MoveTo(lo, hi, most float64) (over float64) {
	from, to := r.Lo-most, r.Hi+most
	if over = max(lo-to, from-hi); over > 0 {
		*r = Reach{lo, hi}
	} else {
		*r = Reach{max(lo, from), min(hi, to)}
	}
	return over
}
