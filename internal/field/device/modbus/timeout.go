package modbus

import "time"

const (
	// shortestTimeout is the least that most gateways wait for a unit. One that waits less is known by a reply that stalls.
	shortestTimeout = 200 * time.Millisecond
	// slowestServed is the slowest unit that such a gateway may have, since it waits a quarter longer than its unit needs at best.
	slowestServed  = shortestTimeout * 4 / 5
	longestCatchUp = 500 * time.Millisecond
)

// timeoutsWithin returns how often a gateway can have stopped waiting for the unit in that time.
// Each time it may have sent the request again, or told of its timeout, and no frame shows which.
//
// Quickest is the link's round trip plus the unit's own time, and timeouts run only outside the former. The split is unknown,
// so this takes the one that fits the most: a quicker unit leaves more to the link, and a slower one has a longer timeout.
func (a *account) timeoutsWithin(took time.Duration) int {
	link := max(0, a.Quickest-slowestServed)
	return int(max(0, took-link) / shortestTimeout)
}

// repliedAfter gives a read the frame that came for its request, with what its time proves.
func (u *served) repliedAfter(took time.Duration, r *read, reply frame) {
	if _, refused := reply.exception(); !refused && !reply.damaged {
		u.timeData(max(took, time.Nanosecond), r)
	}
	timeouts := u.timeoutsWithin(took)
	if u.rhythm.stalled(took, reply, r.marking(), u.Owed.Len() == uint64(1+r.path.Retries)) && !u.rtu && u.endsDebts(1+r.path.Retries) {
		timeouts = max(timeouts, r.path.Retries, 1)
	}
	if r.replied(timeouts, reply); r.isLagging(reply) {
		u.rhythm.spread = 0 // Its slow replies were not the link's.
		// A unit that gets a new request for each old reply never catches up.
		u.caughtUpAt = time.Now().Add(min(time.Duration(u.Owed.Len()+1)*u.Quickest, longestCatchUp))
	}
}

func (u *served) timeData(took time.Duration, r *read) {
	before := u.lastTook
	switch u.lastTook = took; {
	case before == 0:
	case u.Quickest > 0: // The slower of two counts, since a late reply to an earlier request can come at once.
		u.Quickest = min(u.Quickest, max(took, before))
	default:
		// A new unit's first reply had nothing to be compared with. If this request repeats that one, it is judged again.
		feared := min(u.timeoutsWithin(before), r.path.Retries)
		if u.Quickest = min(took, before); r.requests == 2 && len(r.seen) == 1 && !r.marking() {
			r.neverSent(feared - u.timeoutsWithin(before))
		}
	}
}
