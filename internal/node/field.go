package node

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
	"halden.example/bracket/internal/wire"
)

const (
	// maxRoutes bounds what ended sessions leave behind. A route that is dropped returns with its process's next message.
	maxRoutes = 1 << 20
	// summonsPatience is how long a field process has to answer a summons, before it is greeted instead.
	summonsPatience = 100 * time.Millisecond
	// greetingTime is how long it may take to greet every field process.
	greetingTime = time.Second
)

// fieldSide is a leader's dealings with field processes.
type fieldSide struct {
	sessions Sessions
	// shift is how far the clock that the field is shown is ahead of this server's. Stations echo readings that
	// an earlier leader made in the same session, so that clock carries on from the earlier leader's, and never goes back.
	shift time.Duration
	// routes holds the way by which each session's process last spoke.
	routes map[uint64]engine.Route
	// calledAt is when every link was last greeted or summoned. absent is those that have not answered a summons.
	calledAt clock.Time
	absent   map[uint64]struct{}
}

// unshifted copies a message, with its echoes on this server's clock.
func unshifted(up *wire.Up, shift time.Duration) *wire.Up {
	own := *up
	own.Frames = slices.Clone(up.Frames)
	for i := range own.Frames {
		own.Frames[i].Echo = own.Frames[i].Echo.Add(-shift)
	}
	return &own
}

// greetAll ends every session, so that each station sends a snapshot.
func (l *leadership) greetAll(now clock.Time) {
	l.sessions.First, l.calledAt, l.absent = l.sessions.Next, now, nil
	clear(l.routes)
	for _, link := range sortedKeys(l.links) {
		l.greet(now, engine.Route{Server: l.self, Link: link})
	}
}

func (l *leadership) greet(now clock.Time, to engine.Route) {
	session := l.sessions.draw()
	l.Orders(to, &wire.Down{Session: session, Key: l.sessions.keyOf(session), Sent: now})
}

// summonAll has every field process bring its session to this server.
func (l *leadership) summonAll(now clock.Time) {
	l.absent, l.calledAt = maps.Clone(l.links), now
	for _, link := range sortedKeys(l.links) {
		l.out.ToField(link, &wire.Down{Session: wire.Summons})
	}
}

func (l *leadership) greetAbsent(now clock.Time) {
	if len(l.absent) > 0 && now.Sub(l.calledAt) >= summonsPatience {
		for _, link := range sortedKeys(l.absent) {
			l.greet(now, engine.Route{Server: l.self, Link: link})
		}
		l.absent = nil
	}
}

func (l *leadership) fromField(now, arrived clock.Time, from engine.Route, up *wire.Up) {
	if from.Server == l.self {
		delete(l.absent, from.Link)
	}
	issued := l.sessions.issued(up)
	if issued {
		if len(l.routes) >= maxRoutes {
			clear(l.routes)
		}
		l.routes[up.Session] = from
	}
	switch {
	case up.Seek && issued:
		l.Orders(from, &wire.Down{Session: up.Session, Sent: now})
	case up.Seek && up.Session >= l.sessions.Next:
		l.doubtEpoch(now, up.Session>>epochShift)
	case up.Seek && up.Key != 0 && now.Sub(l.calledAt) < greetingTime:
		// It has crossed its greeting. Another would cost a snapshot, and might leave the process on a relay.
	case up.Seek:
		l.greet(now, from)
	case issued:
		if b := l.briefer; b != nil && b.stage > opening {
			b.next.Ups = append(b.next.Ups, RoutedUp{from, *up})
		}
		if l.shift != 0 {
			up = unshifted(up, l.shift)
		}
		l.engine.Frames(now, arrived, from, up)
	}
}

func (l *leadership) Orders(to engine.Route, down *wire.Down) {
	down.Sent = down.Sent.Add(l.shift)
	if latest, ok := l.routes[down.Session]; ok {
		to = latest
	}
	if to.Server == l.self {
		l.out.ToField(to.Link, down)
		return
	}
	m := l.message(to.Server)
	m.Downs = append(m.Downs, RelayedDown{to.Link, down})
}
