package clock

import (
	"slices"
	"time"
)

// A mark is kept for each markEvery, or if it proves markGain more than the last, up to mostMarks.
const markEvery, markGain, mostMarks = time.Second, 20 * time.Millisecond, 32

// Unseen bounds the stops of our clock, proven or not, by another that does not stand still with it. The zero value knows nothing.
type Unseen struct {
	past marks
	// The other clock had not passed reached when ours read checked.
	checked, reached Time
	isChecked        bool
}

// AtLeast takes the least that the other clock can read now.
func (u *Unseen) AtLeast(now, theirs Time) {
	if len(u.past) > 0 && now.Sub(u.past.last().heard) < markEvery && theirs.Sub(u.past.last().least(now)) < markGain {
		return
	}
	if u.past = append(u.past, mark{sent: theirs, heard: now}); len(u.past) > mostMarks {
		i := u.spareMark(now)
		u.past = slices.Delete(u.past, i, i+1)
	}
}

// spareMark is the one whose loss leaves the least gap for its age, since drift grows with both.
func (u *Unseen) spareMark(now Time) int {
	m, best := u.past, 1
	gap := func(i int) float64 { return float64(m[i+1].heard-m[i-1].heard) / float64(now-m[i+1].heard+1) }
	for i := 2; i < len(m)-1; i++ {
		if gap(i) < gap(best) {
			best = i
		}
	}
	return best
}

// AtMost takes the other clock's reading in the answer to a message that left at a time.
func (u *Unseen) AtMost(left, theirs Time) {
	if !u.isChecked || left > u.checked {
		u.checked, u.reached, u.isChecked = left, theirs, true
	}
}

// Since is the most that our clock can have lost from a time until the one that it returns.
// It reports false if no later answer can bound that either.
func (u *Unseen) Since(from Time) (most time.Duration, until Time, ok bool) {
	before, ok := u.past.by(from)
	if !u.isChecked {
		return 0, -Never, ok
	}
	return max(0, u.reached.Sub(before.least(u.checked))), u.checked, ok
}
