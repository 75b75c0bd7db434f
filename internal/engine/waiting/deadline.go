// Package waiting has the rules for a query in hand that hold whoever works on it, whether a planner or a coordinator:
// when its reply must leave, when it is met, what its bounds are, and which refusal to keep and to leave with the desk.
//
// It does no I/O, and is told the time.
package waiting

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Deadline is when a query's reply must leave: at ReplyBy, or as late as LastBy once its server has a fallback.
type Deadline struct{ ReplyBy, LastBy clock.Time }

// In returns the deadline of a query that has so much time left, and so much overtime after that.
func In(now clock.Time, left, overtime time.Duration) Deadline {
	return Deadline{ReplyBy: now.Add(left), LastBy: now.Add(left + overtime)}
}

// BeginOvertime makes the last moment the one to reply by.
func (d *Deadline) BeginOvertime() { d.ReplyBy = d.LastBy }

// Ended begins the overtime if that is due, and reports whether it too has run out.
func (d *Deadline) Ended(now clock.Time) bool {
	if now >= d.ReplyBy {
		d.BeginOvertime()
	}
	return now >= d.ReplyBy
}
