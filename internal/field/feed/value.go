package feed

import (
	"time"

	"halden.example/bracket/internal/clock"
)

// Value is one measurement, or the news that none could be made.
type Value struct {
	Number float64
	// Bad is the reason that there is no number, or empty.
	Bad string
	// It was sent at some time from After to By, and was then Age old.
	After, By clock.Time
	Age       time.Duration
	// Sender is equal for values that arrive in the order in which they were sent. Zero is equal to none.
	Sender uint64
	// Newest says that its protocol shows it to be no older than any before it.
	Newest bool
}

func (v *Value) earliest() clock.Time { return v.After.Add(-v.Age) }
func (v *Value) latest() clock.Time   { return v.By.Add(-v.Age) }

// newest is the most recently measured of the values that it has been given.
//
// The invariant: earliest never falls, so a sample is never measured before the one before it.
type newest struct {
	number float64
	bad    string
	// It was measured from earliest to latest.
	earliest, latest clock.Time
	// A value that was sent after dated bears earliest out. So only a stop of this clock since then can make it older.
	dated clock.Time
	// Whatever this sender sends next is newer, unless its age is greater than this.
	sender uint64
	age    time.Duration
	// inDoubt says that either of two different values may be the newest.
	exists, inDoubt bool
}

// is reports whether a value that has just been taken is the newest, or may be a repeat of it.
func (n *newest) is(v *Value) bool {
	return !n.inDoubt && v.Number == n.number && (v.Bad == "") == (n.bad == "") && v.latest() >= n.earliest
}

func (n *newest) take(v *Value) {
	if n.order(v); v.earliest() >= n.earliest.Add(-Prompt) {
		n.dated = max(n.dated, v.After)
	}
}

func (n *newest) order(v *Value) {
	next := newest{number: v.Number, bad: v.Bad, earliest: v.earliest(), latest: v.latest(), dated: n.dated, sender: v.Sender, age: v.Age, exists: true}
	if !n.exists {
		*n = next
		return
	}
	inOrder := v.Sender != 0 && v.Sender == n.sender
	wellDated := max(next.latest.Sub(next.earliest), n.latest.Sub(n.earliest)) <= Prompt && !n.inDoubt
	switch {
	case v.Newest, inOrder && v.Age <= n.age, next.earliest >= n.latest, wellDated && next.latest >= n.latest:
		next.earliest = max(next.earliest, n.earliest)
		*n = next
	case next.latest < n.earliest, wellDated:
	default:
		// They have waited together, so their ages do not tell which was measured first.
		n.inDoubt = n.inDoubt || next.number != n.number || (next.bad == "") != (n.bad == "")
		n.earliest, n.latest, n.age = max(n.earliest, next.earliest), max(n.latest, next.latest), min(n.age, v.Age)
		if !inOrder {
			n.sender = 0
		}
	}
}
