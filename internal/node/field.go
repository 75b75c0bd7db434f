package node

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
	"halden.example/bracket/internal/wire"
)

// fieldSide is a leader's dealings with field processes.
type fieldSide struct {
	sessions Sessions
	// shift is how far the clock that the field is shown is ahead of this server's. Stations echo readings that
	// an earlier leader made in the same session, so that clock carries on from the earlier leader's, and never goes back.
	shift time.Duration
	routing
	calling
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

func (l *leadership) fromField(now, arrived clock.Time, from engine.Route, up *wire.Up) {
	if from.Server == l.self {
		delete(l.absent, from.Link)
	}
	issued := l.sessions.issued(up)
	if issued {
		l.follow(now, from, up)
		l.engine.Heard(now, up.Session)
	}
	switch {
	case up.Seek && issued:
		l.send(from, &wire.Down{Session: up.Session, Sent: now})
	case up.Seek && up.Session >= l.sessions.Next:
		l.doubtEpoch(now, up.Session>>epochShift)
	case up.Seek && up.Key != 0 && now.Sub(l.calledAt) < greetingTime:
		// It has crossed its greeting. Another would cost a snapshot, and might leave the process on a relay.
	case up.Seek:
		l.greet(now, from, 0)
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

func (l *leadership) send(to engine.Route, down *wire.Down) {
	down.Sent = down.Sent.Add(l.shift)
	if to.Server == l.self {
		l.out.ToField(to.Link, down)
		return
	}
	m := l.message(to.Server)
	m.Downs = append(m.Downs, RelayedDown{to.Link, down})
}
