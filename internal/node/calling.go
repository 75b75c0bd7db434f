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
	// So calls are callGap apart. A pause saves up firstCalls of their turns, and a long step at most mostCalls.
	callGap, firstCalls, mostCalls = 80 * time.Microsecond, 32, 256
	// A few large processes fill it too, with their snapshots. So greetings are spread over greetOver, up to widestGap apart.
	greetOver, widestGap = 50 * time.Millisecond, 2 * time.Millisecond
	// Even that pace can fill the leader's network. Calls wait while a confirmation is more than queueLimit overdue,
	// since it stands in the same queues as they and the heartbeats do.
	queueLimit = 3 * time.Millisecond
	// summonsPatience is how long a field process has to answer a summons, before it is greeted instead.
	summonsPatience = 100 * time.Millisecond
	// greetingTime is how long a greeting may take to arrive.
	greetingTime = time.Second
)

// calling is a leader's progress in greeting or summoning every link.
type calling struct {
	uncalled []uint64
	// calledAt is the last turn that has been used or has lapsed, and lookedAt the last step that had calls to make.
	calledAt, lookedAt clock.Time
	gap                time.Duration
	summoning          bool
	// absent holds the links that have yet to answer a summons.
	absent map[uint64]struct{}
}

// greetAll ends every session, so that each station sends a snapshot.
func (l *leadership) greetAll(now clock.Time) {
	l.sessions.First = l.sessions.Next
	clear(l.routes)
	l.callAll(now, calling{uncalled: sortedKeys(l.links)})
}

// summonAll has every field process bring its session to this server.
func (l *leadership) summonAll(now clock.Time) {
	l.callAll(now, calling{uncalled: sortedKeys(l.links), summoning: true, absent: maps.Clone(l.links)})
}

func (l *leadership) callAll(now clock.Time, c calling) {
	if c.gap = callGap; !c.summoning {
		c.gap = max(callGap, min(greetOver/time.Duration(1+len(c.uncalled)), widestGap))
	}
	l.calling, l.lookedAt = c, now
	l.pauseCalls(now)
	l.call(now)
}

func (c *calling) pauseCalls(now clock.Time) { c.calledAt = now.Add(-firstCalls * callGap) }

// call goes on to the links whose turn has come.
func (l *leadership) call(now clock.Time) {
	if len(l.uncalled) == 0 {
		if len(l.absent) > 0 && now.Sub(l.calledAt) >= summonsPatience {
			l.callAll(now, calling{uncalled: sortedKeys(l.absent)})
		}
		return
	}
	// A confirmation that came during this step has yet to be seen.
	queued := l.barriers.callsQueued(l.lookedAt)
	if l.lookedAt = now; queued > queueLimit {
		l.pauseCalls(now)
		return
	}
	for ; len(l.uncalled) > 0 && l.calledAt < now; l.uncalled = l.uncalled[1:] {
		l.calledAt = max(l.calledAt, now.Add(-mostCalls*callGap)).Add(l.gap)
		if l.summoning {
			l.out.ToField(l.uncalled[0], &wire.Down{Session: wire.Summons})
		} else {
			l.greet(now, engine.Route{Server: l.self, Link: l.uncalled[0]}, 0)
		}
	}
	if len(l.uncalled) > 0 {
		l.raise(barrier{made: now, behindCalls: true})
	}
}

// greet offers a new session. Unless keep is zero, the process may keep one that is no older.
func (l *leadership) greet(now clock.Time, to engine.Route, keep uint64) {
	session := l.sessions.draw()
	l.send(to, &wire.Down{Session: session, Key: l.sessions.keyOf(session), Sent: now, Keep: keep})
}
