package station

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	// searchEvery is how often a host that no server serves asks again.
	searchEvery = 500 * time.Millisecond
	// redialAfter is how long a link may leave a ping unanswered. TCP would not notice, if something on the way acknowledges it.
	redialAfter = 10 * time.Second
	// A host that no server serves looks elsewhere after firstElsewhere, which outlasts an election. Each try doubles the wait.
	firstElsewhere, lastElsewhere = 3 * time.Second, 30 * time.Second
	// enoughServers always include one of the majority, in a cluster of up to five.
	enoughServers = 3
	// With manyReplies on their way, a ping costs far less than a needless move.
	manyReplies = 20
	// A ping has been in a queue if it takes over queuedAbove longer than the link's quickest.
	queuedAbove = 500 * time.Millisecond
)

// checkLinks sends the pings that are due, and returns when the next are.
// A host that has had no answer asks its own server, and if that brings none, all of them.
func (r *route) checkLinks(now clock.Time) clock.Time {
	if r.inUse == none {
		r.pings, r.pingAt = max(r.pings, 1), min(r.pingAt, now.Add(searchEvery))
	}
	for i := range r.links {
		switch {
		case now.Sub(r.links[i].pingedAt) < redialAfter:
		case r.othersHeard(i, now.Add(-wire.IdlePing-time.Second)):
			r.forget(i)
			r.send(now, i, nil)
		default:
			r.host.redial(i)
		}
	}
	if r.partition == wire.SitePartition {
		r.lookElsewhere(now)
	}
	if r.pingAt == clock.Never && r.unused() {
		return clock.Never
	}
	switch idleAt := r.answeredAt.Add(wire.IdlePing); {
	case r.pingAt == clock.Never && now >= idleAt:
		r.send(now, r.inUse, nil)
	case now >= r.pingAt && r.pings == 0:
		r.pings, r.pingAt = 1, now.Add(r.waits.forPing())
		r.send(now, r.inUse, nil)
	case now >= r.pingAt:
		// Jitter keeps the hosts that lost a server together from asking together.
		r.pings, r.pingAt = r.pings+1, now.Add(searchEvery+time.Duration(r.host.random.Int64N(int64(searchEvery/2))))
		r.search(now)
	}
	if r.inUse == none {
		return min(r.pingAt, max(r.chooseAt, now.Add(time.Millisecond)))
	}
	if now >= r.homeAt {
		r.tryHome(now)
	}
	if r.pingAt == clock.Never {
		return min(r.homeAt, r.answeredAt.Add(wire.IdlePing))
	}
	return min(r.homeAt, r.pingAt)
}

// mayBeQueued reports whether the link in use may be late only because of what is on it.
// A server cannot tell that from a cut, and a move would put them all in the same queue again.
func (r *route) mayBeQueued(now clock.Time) bool {
	return r.isNarrow() || r.stillBringsOrders() || r.isDraining(now) || r.waited(now) > resendFor || r.hasManyReplies()
}

// hasManyReplies reports whether those are on their way.
func (r *route) hasManyReplies() bool {
	replies := 0
	for _, i := range r.riders {
		for _, frame := range r.host.stations[i].unacked {
			for k := range frame.Reports {
				if !frame.Reports[k].Pushed {
					replies++
				}
			}
		}
	}
	return replies >= manyReplies && r.waits.since != clock.Never
}

// stillBringsOrders reports whether the link in use has been heard since it began to owe an answer, and so is not cut both ways.
func (r *route) stillBringsOrders() bool { return r.links[r.inUse].heardAt > r.waits.since }

// isDraining reports whether the link in use is working through a long queue.
func (r *route) isDraining(now clock.Time) bool { return now.Sub(r.lateAt) < resendFor }

// lookElsewhere dials afresh when servers answer but none serves. An address may be a balancer's, or a name for all
// the servers, and so lead to a better one next time.
func (r *route) lookElsewhere(now clock.Time) {
	switch {
	case r.best(r.usable) != none:
		r.elsewhereGap = 0
	case r.mayReach() >= enoughServers || r.best(func(l *link) bool { return l.last.Server != 0 }) == none:
		// There is nothing better to find, or nothing to leave. A server that comes back needs time to begin serving.
		r.elsewhereAt = max(r.elsewhereAt, now.Add(firstElsewhere))
	case r.elsewhereGap == 0:
		r.elsewhereGap, r.elsewhereAt = firstElsewhere, now.Add(firstElsewhere)
	case now >= r.elsewhereAt:
		r.elsewhereGap = min(2*r.elsewhereGap, lastElsewhere)
		r.elsewhereAt = now.Add(r.elsewhereGap)
		for i := range r.links {
			if r.links[i].last.Server != 0 {
				r.host.redial(i)
			}
		}
	}
}

// mayReach is the most servers that the links can lead to.
func (r *route) mayReach() (servers int) {
	for i := range r.links {
		server := r.links[i].last.Server
		if server == 0 || !slices.ContainsFunc(r.links[:i], func(l link) bool { return l.last.Server == server }) {
			servers++
		}
	}
	return servers
}

// search pings every link, or only one in turn if the last search found no server. A server that was away says when it is back.
func (r *route) search(now clock.Time) {
	for i := range r.links {
		if !r.noneServes || i == r.pings%len(r.links) {
			r.send(now, i, nil)
		}
	}
	r.noneServes = true
}

// pingSilent looks for the other servers once one has been found.
func (r *route) pingSilent(now clock.Time) {
	for i := range r.links {
		if l := &r.links[i]; l.last.Server == 0 || now.Sub(l.pingedAt) >= searchEvery {
			r.send(now, i, nil)
		}
	}
}

// tryHome pings a better choice than the link in use. A link that is down cannot be ranked, so the host keeps looking.
func (r *route) tryHome(now clock.Time) {
	if home := r.best(r.usable); home != none && home != r.inUse {
		r.send(now, home, nil)
		r.homeBy, r.homeGap = now.Add(r.waits.patience()), min(2*r.homeGap, lastReturn)
	} else {
		r.homeGap = max(r.homeGap/2, firstReturn)
	}
	r.homeAt = now.Add(r.homeGap + time.Duration(r.host.random.Int64N(int64(r.homeGap))))
}
