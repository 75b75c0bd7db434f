package desk

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// dated completes the InstantAgeMs of a reply that is about to leave. The engine has put there how old an earlier instant was
// when the query came. Any other instant is no older than the query's first try.
func (q *Query) dated(now clock.Time, reply *api.Reply) *api.Reply {
	if q.Request.MaxAgeMs > 0 && reply.Version != 0 {
		age := max(time.Duration(reply.InstantAgeMs)*time.Millisecond, milliseconds(q.ageMs())) + now.Sub(q.Received) + q.times.Work
		reply.InstantAgeMs = clock.NoLater(0, age).Sub(0).Milliseconds() + 1
	}
	return reply
}
