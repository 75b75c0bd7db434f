// Package prospect guesses what can still be learned of a sensor in time for a deadline, and why not if nothing can.
//
// The invariant: nothing here narrows an interval that a reply rests on. A wrong guess costs probes, time or an answer,
// and never the truth. Only floor.go is no guess: it withholds the evidence that a query has ruled out.
// The package does no I/O, and is told the time.
package prospect

import (
	"math"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// Scripts ask a second server with what is left of a deadline, while the first is still at work. If stations hurried
// for deadlines under leastVouchDeadline, most would vouch twice for each sample.
const leastVouchDeadline = 200 * time.Millisecond

// Each new deadline costs a station's link a new lease, so a few milliseconds of doubt about a clock must not change it.
const vouchGrain = 20 * time.Millisecond

// Round is some queries about one instant, as far as their prospects depend on them.
type Round struct {
	Instant evidence.Instant
	// Deadline is the longest of the queries', and Slowest the longest round trip that the inventory gives for one of their sensors.
	Deadline, Slowest time.Duration
	// The first reply must leave by FirstReplyBy, and the last by ReplyBy.
	FirstReplyBy, ReplyBy clock.Time
	// If it is Floored, evidence that may have been measured before Floor is no evidence.
	Floor   clock.Time
	Floored bool
	Use     evidence.Use
	// Patient says that a promise may be counted on until its vouch, though no time may then be left to probe.
	Patient bool
	// Large says that some slow sensor is always missing, so that few are waited for.
	Large bool
	// Paced says that it has sent a plan too large to leave in time.
	Paced bool
	// Rereads says that devices which were read a moment ago may be read again.
	Rereads bool
	// Resent says that some query came with part of its deadline spent.
	Resent bool
	// Apart says that the servers are far from each other. Evidence that is on its way is waited for until Overtime after ReplyBy.
	Apart    bool
	Overtime time.Duration
}

// DeadlineClass is the same for deadlines that are close enough to be planned for together.
func DeadlineClass(deadline time.Duration) int { return int(4 * math.Log2(float64(deadline))) }

// LastMoment is the time before a reply in which doubtful sensors are no longer waited for, lest the refusal be late.
func LastMoment(deadline time.Duration) time.Duration { return min(deadline/20, 4*evidence.Slack) }

// VouchDeadline is how soon after it begins a sample must be vouched for.
// A query that another server has failed to answer has less than its deadline.
func (r Round) VouchDeadline(began clock.Time) time.Duration {
	deadline := max(r.Deadline, leastVouchDeadline)
	if !r.hurriesVouches() {
		return deadline
	}
	if left := r.ReplyBy.Sub(began) + 2*evidence.Slack; left < deadline+vouchGrain {
		return min(deadline, left.Round(vouchGrain))
	}
	return deadline // This spares most parts of a large round a division.
}

// hurriesVouches is false among servers that stand apart, where most rounds are short of time. They make last calls instead.
func (r Round) hurriesVouches() bool {
	return !r.Apart && (r.Deadline >= leastVouchDeadline || r.Resent)
}

// UnhurriedUntil is about the latest that a sample can begin and still have the round's longest VouchDeadline.
func (r Round) UnhurriedUntil() clock.Time {
	if !r.hurriesVouches() {
		return clock.Never
	}
	return r.ReplyBy.Add(2*evidence.Slack - max(r.Deadline, leastVouchDeadline) + vouchGrain/2)
}

// Setting is one sample group at a round's instant, as seen now. Like its view, it is good until the store takes a batch.
type Setting struct {
	Round
	Store       *evidence.Store
	Now         clock.Time
	SampleGroup *evidence.SampleGroup
	Station     *evidence.Station
	View        evidence.View
	// The station counts as silent from SilentAt on. What was sent to it before resumed counts as sent then.
	SilentAt, silentSince, resumed clock.Time
	// LinkTrip is the usual round trip to the station.
	LinkTrip time.Duration
	// calmLag is the longest lag with which a sensor can be probed. It is negative if the station is silent.
	calmLag time.Duration
	// probed says that some sensor's latest probe covers the instant.
	probed bool
	// inHand says that the station has read all of the sample group's devices, or the one that the setting is for.
	inHand bool
	// vouch is what vouchDue has found, which is the same for each sensor.
	vouch struct {
		due           clock.Time
		known, coming bool
	}
}

// Set fills in a setting.
func (s *Setting) Set(store *evidence.Store, now clock.Time, r Round, sampleGroup int32) {
	s.View = store.View(sampleGroup, r.Instant)
	s.Complete(store, now, r, sampleGroup)
}

// Complete sets all but the view.
func (s *Setting) Complete(store *evidence.Store, now clock.Time, r Round, sampleGroup int32) {
	s.Round, s.Store, s.Now, s.SampleGroup = r, store, now, store.SampleGroup(sampleGroup)
	s.Station, s.View.LatestOnly, s.vouch.known = store.Station(s.SampleGroup.Station), r.Floored, false
	s.View.For(r.Use, now)
	if s.SilentAt, s.silentSince = store.SilentAt(s.SampleGroup.Station); s.Station.Synced {
		s.resumed, s.LinkTrip = store.Resumed(s.Station.Process), store.LinkTrip(now, s.Station.Process)
	}
	s.probed, s.inHand = s.SampleGroup.LastProbe.Covers(&s.View, s.Instant.At), s.View.InHand()
	if s.calmLag = -1; now < s.SilentAt {
		s.calmLag = LongestLag(s.Deadline, s.LinkTrip)
	}
}
