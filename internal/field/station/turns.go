package station

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// What has been given to a link cannot be taken back, so a host that has reason to expect a queue waits for its answers.
// Its news gathers meanwhile. One message then takes all of it, and one vouch stands for all that fell due.

const (
	// A link that has owed an answer for stalledAfter, and for longer than usual, gets fewer messages, since only its way back may have stalled.
	// After stalledFor more, it gets none until it answers.
	stalledAfter, stalledFor = 250 * time.Millisecond, time.Second
	// Messages that follow each other down a long link, before the first could have been answered, are leastSpacing apart.
	leastSpacing = 25 * time.Millisecond
	// A query is waiting for the reply to a probe, so that may join a queue of up to replyLead.
	replyLead = 100 * time.Millisecond
	// A round trip that has grown by longerRoute, apart from the queue, is the link's own.
	longerRoute = 250 * time.Millisecond
)

// turns follows the messages with frames on the link in use. That keeps them in order, so an answer to one speaks for all before it.
type turns struct {
	// sentAt is when one last left with room to spare. Those that left by heardThrough have been answered, or lost.
	sentAt, heardThrough clock.Time
	// firstAt is when one last left with none ahead of it.
	firstAt clock.Time
	// replyWaits says that a reply to a probe has come since sentAt.
	replyWaits bool
	// quickest is the least that an acknowledgement has taken, or zero. ownTrip is what one takes with no queue, or zero unless the link is narrow.
	quickest, ownTrip time.Duration
}

func (t *turns) allHeard() bool { return t.heardThrough >= t.sentAt }

func (t *turns) sent(now clock.Time) {
	if t.allHeard() {
		t.firstAt = now
	}
	t.sentAt, t.replyWaits = now, false
}

func (t *turns) heard(sentAt clock.Time) { t.heardThrough = max(t.heardThrough, sentAt) }

// noteAnswer takes an order, which may show that its station's last frame has come through.
func (r *route) noteAnswer(now clock.Time, index int, o *wire.Order) {
	s, spokeAt := &r.host.stations[index], r.host.spokeAt[index]
	switch {
	case o.Ack != 0 && o.Ack == s.sent:
		if s.acked < s.sent && spokeAt != -clock.Never {
			r.timeAnswer(now, now.Sub(spokeAt))
		}
		r.heard(spokeAt)
	case o.Resync && o.Rejected == s.sent, o.Resend, o.Incarnation != 0, o.Unlisted, o.Displaced:
		r.heard(spokeAt)
	}
}

func (r *route) timeAnswer(now clock.Time, took time.Duration) {
	if r.quickest, r.ownTrip = min(cmp.Or(r.quickest, took), took), 0; !r.isNarrow() {
		return
	}
	// Servers may take a short and steady queue for the link's own delay. More messages would lengthen it, again and again.
	if r.ownTrip = took - r.links[r.inUse].last.Queue; r.ownTrip < r.quickest+longerRoute {
		r.ownTrip = r.quickest
	}
	// The answer to a ping that has followed the frame comes sooner, and would leave the host as impatient as before.
	r.waits.learn(now, took)
}

// takesTurns reports whether the server wants a gap. It then acknowledges every frame at once.
func (r *route) takesTurns() bool { return r.inUse != none && r.links[r.inUse].last.Gap > 0 }

// isNarrow reports whether that is because of a queue on the link, and not of a crowd of links.
func (r *route) isNarrow() bool { return r.inUse != none && r.links[r.inUse].last.Queue > 0 }

// sendAt is when frames may next leave, or Never if that takes an answer.
func (r *route) sendAt(now clock.Time) clock.Time {
	stalled := now.Sub(min(now, r.waits.since)) - max(stalledAfter, r.waits.patience())
	switch {
	case r.inUse == none || stalled > stalledFor:
		return clock.Never
	case r.takesTurns():
	case stalled > 0:
		return r.sentAt.Add(leastSpacing)
	default:
		return -clock.Never
	}
	l := &r.links[r.inUse]
	if r.allHeard() {
		return r.sentAt.Add(l.last.Gap)
	}
	// A message that is only on its way fills no queue.
	spacing, within := max(l.last.Gap, leastSpacing), r.ownTrip
	if r.replyWaits && r.isNarrow() && !l.last.Full {
		within += replyLead
	}
	if at, oldest := r.sentAt.Add(spacing), max(r.firstAt, r.heardThrough.Add(spacing)); max(now, at) < oldest.Add(within) {
		return at
	}
	return clock.Never
}

// vouchIsOnItsWay reports whether an unacknowledged frame already has all that a request for a vouch could bring.
func (s *station) vouchIsOnItsWay(sampling clock.Time) bool {
	return slices.ContainsFunc(s.unacked, func(f wire.Frame) bool {
		return f.Vouch != nil && len(f.Vouch.Behind) == 0 && f.Vouch.Through >= s.latestBoundary(sampling)
	})
}

// isStale reports whether a snapshot would be cheaper than all that has waited for long.
func (s *station) isStale(sampling clock.Time) bool {
	if len(s.unacked) == 0 || s.isFresh(&s.unacked[0], sampling) {
		return false
	}
	entries := 0
	for i := range s.unacked {
		entries += s.unacked[i].Entries()
	}
	return entries > s.mostKept()
}

// mostKept is about how many entries take as many bytes as a snapshot.
func (s *station) mostKept() int { return 2*len(s.members) + 8 }

// dropStale forgets old frames, unless sending them again would be cheaper than a snapshot.
func (s *station) dropStale(sampling clock.Time) {
	if s.isStale(sampling) {
		s.keepOnly(func(f *wire.Frame) bool { return s.isFresh(f, sampling) })
	}
}

// boundReports has a snapshot stand in for the reports that later ones have replaced, once many have waited for long.
func (s *station) boundReports(sampling clock.Time) {
	if len(s.reports) > s.mostKept() && s.reportBy < sampling.Add(-resendFor) {
		s.snapshotDue = true
		s.reports = slices.DeleteFunc(s.reports, func(r wire.Report) bool { return r.Seq < s.members[r.Sensor].seq })
	}
}
