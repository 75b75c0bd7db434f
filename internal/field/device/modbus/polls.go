package modbus

import (
	"errors"
	"time"

	"halden.example/bracket/internal/model/clock"
)

var errNotPolled = errors.New("its heartbeat has only just begun, and the gateway may take poll_ms to poll the value again")

// polledAfter is a time after which the gateway has polled a value whose polls are at most that far apart, if its meter was there.
func (h *heartbeat) polledAfter(poll time.Duration) clock.Time {
	return min(h.scannedAfter, h.changedAfter.Add(-poll))
}

// revival is when a meter was last seen to come back. Until its values are polled again, they are from before it left.
type revival struct {
	// watched says that reads are frequent enough to see every stop, so that a gap in them counts as one.
	// Rarer reads could never prove a whole gap between polls, and go by the stops that they see.
	watched bool
	// by leans late. It is clock.Never from a stop until the next beat.
	by clock.Time
}

// observe follows a read of the heartbeat. beat says that it has changed, and not because a counter was cleared.
func (r *revival) observe(stopped, afterGap, beat bool, answered clock.Time) {
	if stopped || afterGap && r.watched {
		r.by = clock.Never
	} else if beat {
		r.by = min(r.by, answered)
	}
}

// doubts reports whether the meter may have been away at the value's last poll. A value that has changed since was polled.
func (r *revival) doubts(h *heartbeat, c cached) bool {
	return c.poll > 0 && r.by > h.changedAfter.Add(-c.poll) && c.value.polledAfter < h.polledAfter(c.poll)
}
