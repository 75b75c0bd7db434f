package sensorwire

import "math"

// Reach is the highest floor and the lowest ceiling that a point's good samples and its rate give, as of the last of them.
// So comparing a sample with it compares that with every earlier one, whatever lies between.
// It leaves out the values' ages, which would add up. So Lo may be above Hi.
type Reach struct{ Lo, Hi float64 }

// Anywhere is the reach of a point that has had no good sample.
func Anywhere() Reach { return Reach{math.Inf(-1), math.Inf(1)} }

// MoveTo takes the news that the truth is from lo to hi, when it can have moved by at most so much, and by slack for a value's age.
// If the result is above zero, it must have moved that much further.
func (r *Reach) MoveTo(lo, hi, most, slack float64) (over float64) {
	from, to := r.Lo-most, r.Hi+most
	if over = max(lo-to, from-hi) - slack; over > 0 {
		*r = Reach{lo, hi}
	} else {
		*r = Reach{max(lo, from), min(hi, to)}
	}
	return over
}
