package prospect

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// A vouch waits for the slowest of its station's signals, which is seldom one that a given round needs. Within one centre
// there is time for that. Where the servers stand apart there may not be, so a round that is about to run out of time
// makes a last call: the station vouches at once for the sensors that it has heard, and for the rest in a follow-up.

const (
	// NoPatience is what a last call gives a station, until its next order.
	NoPatience = time.Millisecond
	// A last call is due callLead before it must leave, since a round is looked at only every few milliseconds.
	callLead = 4 * time.Millisecond
)

// lastCallAt is when to make one for the view's sample, or Never.
func (s *Setting) lastCallAt() clock.Time {
	if !s.Apart || !s.Station.Synced || !s.View.Known || s.SampleGroup.Timed() || s.Station.Patience <= NoPatience {
		return clock.Never
	}
	at := s.ReplyBy.Add(s.Overtime - s.LinkTrip - callLead)
	stationWaits := at.Add(s.LinkTrip / 2).Sub(s.View.Began.Add(-s.View.Doubt / 2))
	switch {
	case s.spareAfterSignals(s.Instant.At) < 0:
		return clock.Never // The round's own slowest signals would still be missing.
	case stationWaits < Lucky(s.SampleGroup.SlowestLag) && s.SampleGroup.SlowestLag <= s.Station.Patience:
		// It would cut off the usual signals too, and so split every vouch in two. A signal that outlasts the patience does that anyway.
		return clock.Never
	case s.Station.Process.Gap > 0:
		return clock.Never // Its gateway is crowded, so every vouch is late, and more messages would keep it so.
	case s.Station.AskedAt >= at || s.Now > at.Add(2*callLead):
		return clock.Never
	}
	return at
}

// LastCallIsDue reports whether a request for a vouch should be a last call.
func (s *Setting) LastCallIsDue() bool { return !s.HasVouched() && s.Now >= s.lastCallAt() }

// spareAfterSignals is the time that is left once the slowest signals about an instant have reached their stations.
func (r Round) spareAfterSignals(instant clock.Time) time.Duration {
	return r.ReplyBy.Add(r.Overtime).Sub(instant) - Overdue(r.Slowest/2)
}

// Affords reports whether the vouches for a later instant could still cross between the servers in time.
func (r Round) Affords(instant clock.Time) bool {
	return !r.Apart || r.spareAfterSignals(instant) >= evidence.Slack
}
