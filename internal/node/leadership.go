package node

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
)

// epochShift puts the epoch above the counts in sessions and versions, so that both rise across leaders.
const epochShift = 32

// leadership is what a node holds while it leads. It is the engine's outputs.
type leadership struct {
	*Node
	epoch  uint64
	began  clock.Time
	now    clock.Time
	engine *engine.Engine

	// Sessions from firstSession up to but excluding nextSession were issued for this engine.
	firstSession, nextSession uint64
	barriers                  []barrier
	// routes holds the way by which each session's process last spoke.
	routes map[uint64]engine.Route
}

// barrier is a request for confirmation. It serves every query that had arrived when it was made.
type barrier struct {
	token uint64
	made  clock.Time
}

func (n *Node) startEngine(now clock.Time) {
	l := n.lead
	old := l.engine
	l.nextSession = max(l.nextSession, l.epoch<<epochShift) + 1
	l.now, l.firstSession, l.barriers, l.routes = now, l.nextSession, nil, map[uint64]engine.Route{}
	l.engine = engine.New(now, engine.Config{Grid: n.grid, Policy: n.policy, Term: l.firstSession - 1, Out: l})
	l.engine.SetWallClock(n.wallClockAt, n.wallClockMs)
	for _, link := range sortedKeys(n.links) {
		l.greet(now, engine.Route{Server: n.self, Link: link})
	}
	if old != nil {
		l.engine.TakeOver(now, old)
	} else {
		n.redispatch(now)
		n.askEarly(now)
	}
}

// Confirmed says that a quorum confirmed this leadership after the token was issued.
func (n *Node) Confirmed(_ clock.Time, epoch, token uint64) {
	l := n.lead
	for l != nil && l.epoch == epoch && len(l.barriers) > 0 && l.barriers[0].token <= token {
		l.engine.Confirmed(l.barriers[0].made)
		l.barriers = l.barriers[1:]
	}
}

func (l *leadership) tick(now clock.Time) {
	l.now = now
	l.engine.Tick(now)
}

func (l *leadership) Reply(to engine.Origin, r *api.Reply) {
	if to.Server == l.self {
		l.reply(to.Ticket, r)
		return
	}
	m := l.message(to.Server)
	m.Replies = append(m.Replies, Returned{to.Ticket, r})
}

func (l *leadership) Confirm() {
	l.tokens++
	l.barriers = append(l.barriers, barrier{l.tokens, l.now})
	l.out.Confirm(l.tokens)
}

// Version counts tenths of a second into the epoch, and stays at its top after thirteen years.
func (l *leadership) Version() uint64 {
	return l.epoch<<epochShift | min(uint64(l.now.Sub(l.began)/(100*time.Millisecond)), 1<<epochShift-1)
}

func (l *leadership) Alarm(sensor, text string) { l.out.Alarm(sensor, text) }
