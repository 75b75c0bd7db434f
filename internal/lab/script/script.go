// Package script is how the lab's caller with no client library goes from server to server. It has no I/O, so the simulation shares it.
package script

import (
	"slices"
	"time"

	"halden.example/bracket/api"
)

const (
	// TriesInDeadline is how many parts a deadline has. The next server is asked after each.
	TriesInDeadline = 5
	// lastMargin is how long before the deadline a script stops waiting for a server that has its query.
	lastMargin = 5 * time.Millisecond
)

// Tries follows those of one query. They count from zero.
type Tries struct {
	// Fallback is what the script settles for, if it stops now.
	Fallback *api.Reply

	asked int
	open  []int
	// judged says that Fallback is a server's last word, and came on the try judgedOn.
	judged   bool
	judgedOn int
}

// NewTries begins with the script's own refusal.
func NewTries() Tries { return Tries{Fallback: api.NoServerReply()} }

// Asked is how many there have been.
func (t *Tries) Asked() int { return t.asked }

// Open is how many have not ended.
func (t *Tries) Open() int { return len(t.open) }

// MayAsk reports whether there is to be another, with that much of the deadline left.
func (t *Tries) MayAsk(servers, leftMs int) bool {
	return !t.judged && t.asked < servers && leftMs >= api.MinDeadlineMs
}

// Ask returns the number of a new one.
func (t *Tries) Ask() int {
	t.open, t.asked = append(t.open, t.asked), t.asked+1
	return t.asked - 1
}

// Ended takes a try's reply, or nil if its server failed, and reports whether Fallback is now the query's.
// A refusal waits for the tries before it, which had more time: it was only the rest of the deadline that was too short.
func (t *Tries) Ended(try int, reply *api.Reply) (final bool) {
	t.open = slices.DeleteFunc(t.open, func(other int) bool { return other == try })
	switch {
	case reply == nil:
	case reply.Status == api.Answer:
		t.Fallback = reply
		return true
	case reply.Reason == api.NoQuorum || reply.Reason == api.Overloaded:
		if !t.judged {
			t.Fallback = reply
		}
	case !t.judged || try < t.judgedOn:
		t.Fallback, t.judged, t.judgedOn = reply, true, try
	}
	return t.judged && (len(t.open) == 0 || t.open[0] > t.judgedOn)
}

// Patience is how long to wait before it is asked again. It is over once that is not positive.
// A script waits until the last moment only for a server that has been sent the query, and only if it has no server's last word.
// Otherwise it would be late by its own timer, when thousands of queries end together.
func (t *Tries) Patience(left, deadline time.Duration, sent bool) time.Duration {
	if wait := left - max(lastMargin, api.WayBack(deadline)*4/5); wait > 0 || t.judged || !sent {
		return wait
	}
	return left - lastMargin
}
