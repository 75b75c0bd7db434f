package station

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

const (
	// searchEvery is how often a host that no server serves asks again.
	searchEvery = 500 * time.Millisecond
	// redialAfter is how long a link may leave a ping unanswered. TCP would not notice, if something on the way acknowledges it.
	redialAfter = 10 * time.Second
)

// checkLinks sends the pings that are due, and returns when the next are.
// A host that has had no answer asks its own server, and if that brings none, all of them.
func (h *Host) checkLinks(now clock.Time) clock.Time {
	if h.inUse == none {
		h.pings, h.pingAt = max(h.pings, 1), min(h.pingAt, now.Add(searchEvery))
	}
	for i := range h.links {
		if now.Sub(h.links[i].pingedAt) >= redialAfter {
			h.forget(i)
			h.Uplink.Redial(i)
		}
	}
	switch idleAt := h.answeredAt.Add(wire.IdlePing); {
	case h.pingAt == clock.Never && now >= idleAt:
		h.send(now, h.inUse, nil)
	case now >= h.pingAt && h.pings == 0:
		h.pings, h.pingAt = 1, now.Add(h.waits.forPing())
		h.send(now, h.inUse, nil)
	case now >= h.pingAt:
		// Jitter keeps the hosts that lost a server together from asking together.
		h.pings, h.pingAt = h.pings+1, now.Add(searchEvery+time.Duration(h.random.Int64N(int64(searchEvery/2))))
		h.search(now)
	}
	if h.inUse == none {
		return min(h.pingAt, max(h.chooseAt, now.Add(time.Millisecond)))
	}
	if now >= h.homeAt {
		h.tryHome(now)
	}
	if h.pingAt == clock.Never {
		return min(h.homeAt, h.answeredAt.Add(wire.IdlePing))
	}
	return min(h.homeAt, h.pingAt)
}

// search pings every link, or only one in turn if the last search found no server. A server that was away says when it is back.
func (h *Host) search(now clock.Time) {
	for i := range h.links {
		if !h.noneServes || i == h.pings%len(h.links) {
			h.send(now, i, nil)
		}
	}
	h.noneServes = true
}

// pingSilent looks for the other servers once one has been found.
func (h *Host) pingSilent(now clock.Time) {
	for i := range h.links {
		if l := &h.links[i]; l.last.Server == 0 || now.Sub(l.pingedAt) >= searchEvery {
			h.send(now, i, nil)
		}
	}
}

// tryHome pings a better choice than the link in use. A link that is down cannot be ranked, so the host keeps looking.
func (h *Host) tryHome(now clock.Time) {
	if home := h.best(h.usable); home != none && home != h.inUse {
		h.send(now, home, nil)
		h.homeBy, h.homeGap = now.Add(h.waits.patience()), min(2*h.homeGap, lastReturn)
	} else {
		h.homeGap = max(h.homeGap/2, firstReturn)
	}
	h.homeAt = now.Add(h.homeGap + time.Duration(h.random.Int64N(int64(h.homeGap))))
}
