package mqtt

import (
	"cmp"
	"time"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/field/mqtt/sparkplug"
)

// report is a message of a node, with its timestamps. Those that are missing or ignored are zero.
type report struct {
	*message
	sparkplug.Payload
	kind string
	// sent is its payload's. A node may stamp that as the message leaves a queue, or as it is sent again.
	sent time.Time
	// stamped says that its metrics have some. measured is the latest of those that is not ahead, and ahead says that one is.
	measured       time.Time
	stamped, ahead bool
	// isHistory says that the metric with that timestamp is marked so.
	isHistory, hasMetrics bool
	// made is the earliest time at which it can have been made, once it is known to be in sequence.
	made time.Time
	// queued is how much longer than the promptest it may have waited to be sent.
	queued time.Duration
}

func (r *report) isBirth() bool { return r.kind == "NBIRTH" || r.kind == "DBIRTH" }
func (r *report) isData() bool  { return r.kind == "NDATA" || r.kind == "DDATA" }

// lateness is how long after a measurement it was sent.
func (r *report) lateness(measured time.Time) time.Duration {
	return min(max(0, cmp.Or(r.sent, r.made).Sub(measured)), ancient)
}

// history has the latest timestamps of a node or a device, also of messages that were refused. It outlasts deaths and births.
type history struct {
	sent, measured time.Time
	// birthMeasured is that of its last birth, and no birth is known to be later than birthSent.
	birthMeasured, birthSent time.Time
}

// note reports whether a message is news, which no copy of an earlier one can be. What tells no time is trusted to come once.
func (h *history) note(r *report) (isNews bool) {
	if !r.isAhead(r.sent) && (!r.sent.IsZero() || !r.measured.IsZero()) {
		r.forgetAhead(&h.sent, &h.measured, &h.birthMeasured, &h.birthSent)
	}
	sentLater := r.sent.After(h.sent) && !r.isAhead(r.sent)
	// A coarse clock gives a birth the timestamp of the data before it.
	bornLater := r.isBirth() && r.sent.After(h.birthSent) && !r.sent.Before(h.sent) && !r.isAhead(r.sent)
	if bornLater {
		h.birthSent = r.sent
	}
	if r.stamped {
		// Metrics' clocks differ, so it is enough that one bears out a birth's own timestamp.
		isNews = r.measured.After(h.measured) || bornLater && r.measured.After(h.birthMeasured) && !isWellBefore(r.measured, r.sent)
	} else {
		isNews = (sentLater || bornLater || r.sent.IsZero()) && r.kind != "DDEATH" // A death has no metrics that could show it to be a copy.
	}
	if h.measured = later(h.measured, r.measured); sentLater {
		h.sent = r.sent
	}
	return isNews
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// earlier passes over a timestamp that is missing.
func earlier(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// isWellBefore allows for a node whose threads stamp messages before they number them.
func isWellBefore(stamp, other time.Time) bool {
	return !stamp.IsZero() && other.Sub(stamp) > feed.Prompt
}
