package station

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// On a terse link a push waits for its station's vouch, until pushWait into its sample, or one part in pushShare of it.
// Its acknowledgement then still comes within 100 ms.
const pushWait, pushShare = 85 * time.Millisecond, 8

// Transport is an Uplink that can tell what the other machine has received.
type Transport interface {
	// Received reports whether a link has delivered what was sent so long ago. trip is its usual round trip, or zero if that is unknown.
	Received(link int, ago time.Duration) (received bool, trip time.Duration)
}

// receipts watches the routine frames of a terse link, which the server does not answer at once.
// That shows only that the link works. If the server itself fails, the others call its processes.
type receipts struct {
	// The first of those since the last answer left at sentAt, and is looked into at checkAt, which is Never if there is none.
	sentAt, checkAt clock.Time
	trip            time.Duration
}

func (r *route) terse() bool { return r.inUse != none && r.links[r.inUse].terse }

// awaitReceipt reports whether a message needs no answer.
func (r *route) awaitReceipt(now clock.Time, up *wire.Up) bool {
	if !r.terse() || r.links[r.inUse].last.Gap > 0 || !up.Routine() {
		return false
	}
	if c := &r.receipts; c.checkAt == clock.Never {
		c.sentAt, c.checkAt = now, now.Add(r.waits.patience())
		if c.trip > 0 {
			c.checkAt = now.Add(leastPatience + 2*c.trip)
		}
	}
	return true
}

// checkReceipt begins to ping if routine frames have not arrived.
func (r *route) checkReceipt(now clock.Time) {
	c, received := &r.receipts, true
	if now < c.checkAt {
		return
	}
	if transport, ok := r.host.Uplink.(Transport); ok && r.inUse != none {
		received, c.trip = transport.Received(r.inUse, now.Sub(c.sentAt))
	}
	if c.checkAt = clock.Never; received {
		return
	}
	// Few acknowledgements come at once, so they may not yet have taught how quick the link is.
	if c.trip > 0 {
		r.waits.slowest = min(r.waits.slowest, 2*c.trip)
	}
	r.waits.begin(c.sentAt)
	if r.pings == 0 {
		r.pingAt = now
	}
}

// ackDelay is how much longer than usual an acknowledgement may take.
func (s *station) ackDelay() time.Duration {
	if s.terse {
		return wire.LongestAckDelay
	}
	return 0
}

// pushBy is when a push must leave, if no vouch has taken it along.
func (s *station) pushBy(m *member, r *wire.Report, sampling clock.Time) clock.Time {
	if s.local {
		return sampling.Add(gatherPushes)
	}
	began := clock.StartOf(r.Sample, m.period)
	if coming := s.waiting && s.beat == began || s.nextBeat() == began; !s.terse || !coming || m.probedThrough >= r.Sample {
		return sampling
	}
	return max(sampling, began.Add(min(pushWait, m.period/pushShare)))
}
