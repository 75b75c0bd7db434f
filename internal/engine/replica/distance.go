package replica

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Every frame waits for its gateway's round trip to a majority. So a server that is much further from one than another
// server is would make the whole cluster slow for the stations that it holds.

const (
	// tripMemory is how long the quickest round trip is remembered, at least. Only a delay that lasts is held against a link.
	tripMemory = time.Second
	// A server is distant once its round trip is twice another's and farBy more, and until it is within half of that.
	farBy = 40 * time.Millisecond
	// unknownTrip stands for none.
	unknownTrip = time.Hour
)

// trips is the quickest round trip to a peer since a time, and in the stretch before.
type trips struct {
	newer, older time.Duration
	since        clock.Time
}

func (t *trips) note(now clock.Time, trip time.Duration) {
	if now.Add(-tripMemory) >= t.since {
		*t = trips{newer: trip, older: t.newer, since: now}
	}
	t.newer = min(t.newer, trip)
}

// measureDistance must follow the beats that have been received.
func (r *Replica) measureDistance(now clock.Time) {
	r.nearestTrip = unknownTrip
	r.trip = time.Duration(math.MaxUint64 - byMajority(r.lists, func(server int) uint64 {
		trip := unknownTrip
		if p := r.peer(server); server == r.self.Server {
			trip = 0
		} else if p != nil && p.heardWithin(now, tripMemory) {
			trip = min(p.trips.newer, p.trips.older)
			r.nearestTrip = min(r.nearestTrip, trip)
		}
		return math.MaxUint64 - uint64(trip)
	}))
	best := unknownTrip
	for _, p := range r.peers {
		if p.live() && !p.latest.Leaving && p.heardWithin(now, giveUpAfter) {
			best = min(best, p.latest.Trip)
		}
	}
	excess := best + farBy
	if r.distant {
		excess /= 2
	}
	r.distant = r.trip < unknownTrip && r.trip > best+excess
}

// Distant reports whether another server would serve the field much more quickly.
func (r *Replica) Distant() bool { return r.distant }

// Trip is the quickest round trip to a majority of late, or zero if none has been heard.
func (r *Replica) Trip() time.Duration { return knownTrip(r.trip) }

// NearestTrip is the same for any one peer.
func (r *Replica) NearestTrip() time.Duration { return knownTrip(r.nearestTrip) }

// ReadingWithin is the last round trip with the first peer that is so near. In place of a process, it names that start of the peer.
func (r *Replica) ReadingWithin(now clock.Time, trip time.Duration) (reading clock.Reading, found bool) {
	for _, p := range r.peers {
		if p.heardWithin(now, tripMemory) && min(p.trips.newer, p.trips.older) < trip {
			return clock.Reading{Process: p.Start<<8 | uint64(p.Server), Trip: p.lastTrip}, true
		}
	}
	return reading, false
}

func knownTrip(trip time.Duration) time.Duration {
	if trip >= unknownTrip {
		return 0
	}
	return trip
}
