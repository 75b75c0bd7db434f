// Package clock is monotonic time, and the doubt in relating one monotonic clock to another.
package clock

import "time"

// Time is nanoseconds on one monotonic clock. Readings of different clocks do not compare.
type Time int64

// Never is later than every reading, with room to add to it.
const Never Time = 1 << 62

// Add returns the time d later.
func (t Time) Add(d time.Duration) Time { return t + Time(d) }

// Sub returns the time from u to t.
func (t Time) Sub(u Time) time.Duration { return time.Duration(t - u) }

// Sample returns the number of the sample that is current at time t on a sampling clock.
// Sample k lasts from k*period until (k+1)*period, and k may be negative.
func (t Time) Sample(period time.Duration) int64 {
	k := int64(t) / int64(period)
	if int64(t)%int64(period) < 0 {
		k--
	}
	return k
}

// StartOf returns when sample k begins on a sampling clock.
func StartOf(k int64, period time.Duration) Time { return Time(k * int64(period)) }
