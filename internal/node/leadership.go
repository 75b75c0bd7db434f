package node

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
)

// epochShift puts the epoch above the counts in sessions and versions, so that both rise across leaders.
const epochShift = 32

// fieldPatience is long enough for a field process to connect to a server that has just started, and answer its greeting.
const fieldPatience = time.Second

// leadership is what a node holds while it leads. It is the engine's outputs.
type leadership struct {
	*Node
	epoch     uint64
	began     clock.Time
	beganUnix int64
	now       clock.Time
	// engine is nil until there is an inventory, and while the last leader's engine has yet to stop.
	engine   *engine.Engine
	barriers barriers
	fieldSide

	// briefer is nil unless a handover from this engine is under way.
	briefer *briefer
	// takenOver is the queries that the engine already had when it took over. Their servers will ask them again.
	takenOver map[engine.Origin]bool
	// An engine that has taken over believes itself confirmed. So it is provisional until it is, and its replies are withheld.
	provisional bool
	// Only the field can tell a new engine that the servers have lost their history, and that its versions are too low.
	// So its answers are withheld too, until a field process has taken a session from it or unsureUntil has come.
	unsureUntil clock.Time
	withheld    []addressed
}

type addressed struct {
	to    engine.Origin
	reply *api.Reply
}

func (n *Node) newEngine(now clock.Time, term uint64, out engine.Outputs) *engine.Engine {
	e := engine.New(now, engine.Config{
		Grid: n.grid, Policy: n.policy, Term: term, Stopwatch: n.stopwatch, Out: out,
		Links: func() int { return len(n.links) }, LinksChanged: n.linksChanged,
	})
	e.SetWallClock(n.wallClockAt, n.wallClockMs)
	return e
}

// startEngine begins from nothing but the stations' snapshots.
func (n *Node) startEngine(now clock.Time) {
	l := n.lead
	l.sessions = Sessions{Secret: mix(n.seed, l.epoch), Next: l.epoch << epochShift}
	term := l.sessions.draw()
	l.greetAll(now)
	l.now, l.engine, l.unsureUntil = now, n.newEngine(now, term, l), now.Add(fieldPatience)
	n.askWaiting(now)
}

func (n *Node) stepDown(now clock.Time) {
	n.lead = nil
	n.redispatch(now)
}

// release sends the replies that need no longer be withheld.
func (l *leadership) release() {
	withheld := l.withheld
	l.withheld = nil
	for _, w := range withheld {
		if w.reply.Version != 0 {
			w.reply.Version = l.Version()
		}
		l.Reply(w.to, w.reply)
	}
}

func (l *leadership) tick(now clock.Time) {
	l.now = now
	if l.unsureUntil != 0 && (len(l.routes) > 0 || now >= l.unsureUntil) {
		l.unsureUntil = 0
		l.release()
	}
	l.call(now)
	l.forgetOrders(now)
	l.engine.Tick(now)
}

func (l *leadership) ask(now clock.Time, from engine.Origin, ask *Ask) {
	if l.takenOver[from] {
		return
	}
	if l.briefer != nil {
		l.briefer.asked(now, from, *ask)
	}
	l.engine.Ask(now, from, ask)
}

func (l *leadership) Reply(to engine.Origin, r *api.Reply) {
	if l.provisional || l.unsureUntil != 0 && r.Status == api.Answer {
		l.withheld = append(l.withheld, addressed{to, r})
		return
	}
	if l.briefer != nil {
		l.briefer.replied(to)
	}
	if to.Server == l.self {
		l.reply(to.Ticket^l.seed, r)
		return
	}
	m := l.message(to.Server)
	m.Replies = append(m.Replies, Returned{to.Ticket, r})
}

// Version counts seconds on from the Unix time at which the epoch began. So it also rises if an epoch is used
// again after the disks are lost, and no field process notices.
func (l *leadership) Version() uint64 {
	return l.epoch<<epochShift | uint64(min(max(0, l.beganUnix)+int64(l.now.Sub(l.began)/time.Second), 1<<epochShift-1))
}

func (l *leadership) Alarm(sensor, text string) { l.out.Alarm(sensor, text) }
