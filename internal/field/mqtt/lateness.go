package mqtt

import (
	"cmp"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A lateness that leaves a sensor known is remembered for at least latenessMemory.
const latenessMemory = time.Minute

// lateness is how long after they were measured the changes of a metric or a device have lately been sent.
// A message that leaves it out shows nothing of that last stretch, since another change may be on its way.
type lateness struct {
	// worst is counted to when they were sent, and behind to the date of their message, which is earlier if that was queued.
	worst, behind time.Duration
	// measured is the timestamp of the last change.
	measured time.Time
	// One that was at least half as late came at lastSeen.
	lastSeen clock.Time
	// pardons counts the births that have cleared it since a change was prompt. A birth may only repeat a gateway's cache.
	pardons int
}

func (l *lateness) blinds(heartbeat time.Duration) bool { return l.worst > heartbeat/2 }

// hasPassed reports whether it has not been seen for long enough. A backlog needs only the time that it would take to drain.
func (l *lateness) hasPassed(now clock.Time, heartbeat time.Duration, wasBacklog bool, pardons int) bool {
	patience := latenessMemory
	if wasBacklog || l.blinds(heartbeat) {
		patience = min(l.worst, heartbeat, latenessMemory) + firstBirthGap
	}
	return now.Sub(l.lastSeen) > min(patience<<min(2*pardons, 10), auditEvery)
}

func (l *lateness) takeChange(r *report, measured time.Time, heartbeat time.Duration) {
	if now, late := r.now, r.lateness(measured); late > l.worst/2 {
		l.worst, l.lastSeen = max(l.worst, late), now
	} else if l.hasPassed(now, heartbeat, late <= coarsestClock && l.worst > coarsestClock+late, 0) {
		*l = lateness{worst: late, lastSeen: now}
	}
	l.behind, l.measured = min(max(l.behind, r.made.Sub(measured)), l.worst), measured
}

// currentAt is how far a message shows that nothing has changed, or zero if it tells no time.
func (l *lateness) currentAt(r *report) time.Time {
	if r.made.IsZero() {
		return r.made
	}
	ifPrompt := cmp.Or(r.sent, r.made).Add(-l.worst)
	return earlier(earlier(r.made.Add(-l.behind), ifPrompt), later(ifPrompt.Add(-r.queued), l.measured))
}

func (l *lateness) takeBirth(now clock.Time, heartbeat time.Duration) {
	if l.needsBirth(now, heartbeat) {
		*l = lateness{pardons: l.pardons + 1}
	} else if now.Sub(l.lastSeen) > auditEvery {
		*l = lateness{pardons: l.pardons}
	}
}

func (l *lateness) needsBirth(now clock.Time, heartbeat time.Duration) bool {
	return l.blinds(heartbeat) && l.hasPassed(now, heartbeat, false, l.pardons)
}
