package station

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// renewEvery leaves the rest of a lease for a frame's round trip.
const renewEvery = 750 * time.Millisecond

// lease is how long a station may poll devices that another process would take over.
// Only an acknowledgement renews it, since a server may go on writing to a process that it does not hear.
// It counts from when the frame left, since the station was still this process's after that, however late the answer is.
type lease struct {
	station int
	lasts   time.Duration
	ends    clock.Time
	// renewAt is when a frame must next leave that is acknowledged at once.
	renewAt clock.Time
	// unanswered is the frames that could still renew it, oldest first.
	unanswered []departure
}

type departure struct {
	seq uint64
	at  clock.Time
}

// Lease has the named stations poll, from now on, only within so long of sending a frame that the servers have acknowledged. It frees the others.
func (h *Host) Lease(now clock.Time, lasts time.Duration, stations ...string) {
	former, kept := h.leases, map[*lease]bool{}
	h.leases = nil
	for _, name := range stations {
		if i, known := h.byName[name]; known {
			s := &h.stations[i]
			if s.lease == nil {
				s.lease = &lease{station: i, lasts: lasts, ends: now.Add(lasts), renewAt: now}
			}
			h.leases, kept[s.lease] = append(h.leases, s.lease), true
		}
	}
	for _, l := range former {
		if s := &h.stations[l.station]; !kept[l] {
			if s.lease = nil; s.idle { // It may be waiting for a timely answer.
				h.Knock(now, s.name)
			}
		}
	}
}

// KeepLeases comes before each Tick, and again by next. It returns the stations whose leases have just ended.
// They leave their devices alone, as if they were displaced, until a server welcomes them again.
func (h *Host) KeepLeases(now clock.Time) (ended []string, next clock.Time) {
	next = clock.Never
	for _, l := range h.leases {
		s, sampling := &h.stations[l.station], h.Driver.Sampling(l.station, now)
		if !l.lapsed(now) {
			next = min(next, l.ends)
		} else if !s.idle && s.pollsDevices() {
			ended, h.due[l.station] = append(ended, s.name), now
			h.displace(l.station, sampling)
		}
		if !s.welcomed {
			continue
		}
		if now >= l.renewAt {
			s.checkOwed, s.speakBy, h.due[l.station] = true, min(s.speakBy, sampling), now
			l.renewAt = now.Add(renewEvery)
		}
		next = min(next, l.renewAt)
	}
	return ended, next
}

// LeaseEnds is Never for a station that has none.
func (h *Host) LeaseEnds(station int) clock.Time {
	if l := h.stations[station].lease; l != nil {
		return l.ends
	}
	return clock.Never
}

// lapsed, like the methods below, allows for a station that has no lease.
func (l *lease) lapsed(now clock.Time) bool { return l != nil && now >= l.ends }

// sent takes a new frame, but not one that is sent again: the answer may be to either copy.
func (l *lease) sent(now clock.Time, seq uint64, routine bool) {
	if l == nil {
		return
	}
	for len(l.unanswered) > 0 && now.Sub(l.unanswered[0].at) >= l.lasts {
		l.unanswered = l.unanswered[1:]
	}
	if l.unanswered = append(l.unanswered, departure{seq, now}); !routine {
		l.renewAt = now.Add(renewEvery)
	}
}

func (l *lease) acknowledged(seq uint64) {
	for l != nil && len(l.unanswered) > 0 && l.unanswered[0].seq <= seq {
		l.ends, l.unanswered = l.unanswered[0].at.Add(l.lasts), l.unanswered[1:]
	}
}
