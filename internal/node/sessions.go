package node

import (
	"crypto/sha256"
	"encoding/binary"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
	"halden.example/bracket/internal/wire"
)

// maxRoutes bounds what ended sessions leave behind. A route that is dropped returns with its process's next message.
const maxRoutes = 1 << 20

// keyOf cannot be worked out without the node's seed, which no field process sees.
func (l *leadership) keyOf(session uint64) uint64 {
	var secret [16]byte
	binary.BigEndian.PutUint64(secret[:], l.seed)
	binary.BigEndian.PutUint64(secret[8:], session)
	sum := sha256.Sum256(secret[:])
	return binary.BigEndian.Uint64(sum[:])
}

func (l *leadership) greet(now clock.Time, to engine.Route) {
	l.Orders(to, &wire.Down{Session: l.nextSession, Key: l.keyOf(l.nextSession), Sent: now})
	l.nextSession++
}

func (l *leadership) fromField(now, arrived clock.Time, from engine.Route, up *wire.Up) {
	issued := l.firstSession <= up.Session && up.Session < l.nextSession && up.Key == l.keyOf(up.Session)
	if issued {
		if len(l.routes) >= maxRoutes {
			clear(l.routes)
		}
		l.routes[up.Session] = from
	}
	switch {
	case up.Seek && issued:
		l.Orders(from, &wire.Down{Session: up.Session, Sent: now})
	case up.Seek:
		l.greet(now, from)
	case issued:
		l.engine.Frames(now, arrived, from, up)
	}
}

func (l *leadership) Orders(to engine.Route, down *wire.Down) {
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
