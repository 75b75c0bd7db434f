package node

import (
	"maps"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
	"halden.example/bracket/internal/wire"
)

const (
	// Thousands of messages at once overflow the machine's queue, and a link that has been idle is slow to resend.
	// So calls are callGap apart, or up to callsAtOnce together after a pause.
	callGap, callsAtOnce = 80 * time.Microsecond, 256
	// summonsPatience is how long a field process has to answer a summons, before it is greeted instead.
	summonsPatience = 100 * time.Millisecond
	// greetingTime is how long a greeting may take to arrive.
	greetingTime = time.Second
)

// calling is a leader's progress in greeting or summoning every link.
type calling struct {
	uncalled []uint64
	calledAt clock.Time
	// absent is nil while greeting. Otherwise it holds the links that have not answered their summons.
	absent map[uint64]struct{}
}

// greetAll ends every session, so that each station sends a snapshot.
func (l *leadership) greetAll(now clock.Time) {
	l.sessions.First = l.sessions.Next
	clear(l.routes)
	l.callAll(now, l.links, nil)
}

// summonAll has every field process bring its session to this server.
func (l *leadership) summonAll(now clock.Time) { l.callAll(now, l.links, maps.Clone(l.links)) }

func (l *leadership) callAll(now clock.Time, links, absent map[uint64]struct{}) {
	l.calling = calling{uncalled: sortedKeys(links), calledAt: -clock.Never, absent: absent}
	l.call(now)
}

// call goes on to the links whose turn has come.
func (l *leadership) call(now clock.Time) {
	for ; len(l.uncalled) > 0 && l.calledAt < now; l.uncalled = l.uncalled[1:] {
		l.calledAt = max(l.calledAt, now.Add(-callsAtOnce*callGap)).Add(callGap)
		if l.absent == nil {
			l.greet(now, engine.Route{Server: l.self, Link: l.uncalled[0]})
		} else {
			l.out.ToField(l.uncalled[0], &wire.Down{Session: wire.Summons})
		}
	}
	if len(l.absent) > 0 && now.Sub(l.calledAt) >= summonsPatience {
		l.callAll(now, l.absent, nil)
	}
}

func (l *leadership) greet(now clock.Time, to engine.Route) {
	session := l.sessions.draw()
	l.send(to, &wire.Down{Session: session, Key: l.sessions.keyOf(session), Sent: now})
}
