package mqtt

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// An aside is closed once it has not been needed for idleAside.
const idleAside = time.Minute

// aside is a further connection to a broker, for what must not be done on the one that brings the values.
type aside struct {
	// session is nil unless it is needed, and until restUntil.
	session                *session
	neededUntil, restUntil clock.Time
}

func newAside() aside { return aside{neededUntil: -clock.Never, restUntil: -clock.Never} }

// need reports whether it is ready.
func (a *aside) need(now clock.Time) bool {
	a.neededUntil = now.Add(idleAside)
	return a.session != nil && a.session.accepted
}

func (a *aside) close() {
	if a.session != nil {
		a.session.out.Close(a.session.id)
	}
	a.session, a.neededUntil = nil, -clock.Never
}

func (a *aside) tick(now clock.Time, dial func() *session, wanted func(filter string) bool) {
	switch {
	case now >= a.neededUntil:
		a.close()
	case a.session == nil && now >= a.restUntil:
		a.session = dial()
	case a.session != nil && a.session.accepted:
		a.session.sendChanges(wanted)
		a.session.ping(now)
	}
}
