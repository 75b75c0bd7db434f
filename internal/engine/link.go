package engine

import (
	"time"

	"halden.example/bracket/internal/clock"
)

// usualMemory is how long a delay takes to become usual for a link.
const usualMemory = 8 * time.Second

// link is the leader's conversation with one station.
type link struct {
	// session is zero until the station's first snapshot.
	session, seq uint64
	route        Route
	// roundTrip follows the latest trips, and usual the last several seconds.
	roundTrip, usual time.Duration
	timedAt          clock.Time
	// owedSince is when the station was first asked for a reply that has not come, and replyDue is when that
	// reply is overdue. Both are Never if it owes none.
	owedSince, replyDue, solicitedAt clock.Time
	// hopedUntil is how long to wait for a silent station that has been asked again after a pause.
	hopedUntil clock.Time
	// The station vouches unasked once in leaseEvery, until leaseUntil.
	leaseUntil           clock.Time
	leaseEvery, patience time.Duration
	// lost is set from when its field process fell silent until its next frame.
	lost bool
	// order is one more than the index of the station's order in the outbox, or zero.
	order int32
}

// learnTrip returns how much longer a round trip took than usual.
// One slow trip may be a stray, but one quick trip proves that the link can be quick.
func (l *link) learnTrip(now clock.Time, trip time.Duration) (queued time.Duration) {
	if l.session == 0 {
		l.usual = trip
	}
	queued = max(0, trip-l.usual)
	l.usual += scaled(trip-l.usual, float64(min(now.Sub(l.timedAt), time.Second))/float64(usualMemory))
	l.timedAt, l.roundTrip = now, min(l.roundTrip, 4*trip+slack)
	l.roundTrip += (min(trip, 2*l.roundTrip+20*time.Millisecond) - l.roundTrip) / 4
	return queued
}
