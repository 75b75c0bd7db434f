package timetable

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Scripts that ask in lockstep all run out of time together, and thousands of refusals cannot share one moment.

const (
	// perReply is what it takes to encode, carry and decode a small reply on a busy machine.
	perReply = 20 * time.Microsecond
	// Replies that are due within one crowdSpan get in each other's way.
	crowdSpan = 50 * time.Millisecond
)

// Crowd counts the replies that are due at about the same time. The zero Crowd has none.
type Crowd [256]struct {
	span    int64
	replies int64
}

// Join returns the timetable of a query that was sent then, brought forward by the replies that are due with its own.
func (c *Crowd) Join(sent clock.Time, t Timetable) Timetable {
	span := sent.Add(t.Deadline).Sample(crowdSpan)
	due := &c[uint8(span)]
	if due.span != span {
		due.span, due.replies = span, 0
	}
	sooner := min(time.Duration(due.replies)*perReply, t.GiveUp-t.GiveUpStarved)
	due.replies++
	t.Engine, t.GiveUp = t.Engine-sooner, t.GiveUp-sooner
	return t
}

// Leave is for a query that has been settled. Those that come later need make no room for it.
func (c *Crowd) Leave(sent clock.Time, t Timetable) {
	span := sent.Add(t.Deadline).Sample(crowdSpan)
	if due := &c[uint8(span)]; due.span == span && due.replies > 0 {
		due.replies--
	}
}
