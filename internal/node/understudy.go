package node

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
	"halden.example/bracket/internal/wire"
)

// stopPatience is how long a new leader waits for the last one's engine to stop, before it starts afresh.
const stopPatience = 100 * time.Millisecond

// understudy is the heir's side of a handover, and its engine's outputs until that takes over.
type understudy struct {
	node      *Node
	engine    *engine.Engine
	leader    int
	id, epoch uint64

	applied, reported uint64
	overtakers        map[uint64]*Briefing
	heardAt           clock.Time
	// fieldClock is the clock that the leader shows the field.
	fieldClock clock.Relation

	// inherited names the stations whose frames count. A station that either inventory lacks, or gives
	// other sensors, is not among them: its frames would mean something else here.
	inherited map[string]bool
	dossiers  int
	// inHand is the queries to which the leader has not replied.
	inHand    map[engine.Origin]*doubled
	probes    []RoutedDown
	rehearsed bool

	// stopAskedAt is Never until this server leads. From then, field messages that come another way wait in early.
	stopAskedAt clock.Time
	early       []RoutedUp
}

// doubled is a query that both engines work on, with the understudy's reply once there is one.
type doubled struct {
	held
	reply *api.Reply
}

func (n *Node) takeBriefing(now, arrived clock.Time, from int, b *Briefing) {
	welcome := from == n.self && n.lead != nil || from != n.self && n.lead == nil && b.ID > n.lastHandover
	if b.Seq == 1 && welcome && n.grid != nil {
		u := &understudy{
			node: n, leader: from, id: b.ID, epoch: b.Epoch, overtakers: map[uint64]*Briefing{},
			inherited: map[string]bool{}, inHand: map[engine.Origin]*doubled{}, stopAskedAt: clock.Never,
		}
		n.understudy, n.lastHandover, u.engine = u, b.ID, n.newEngine(now, b.ID, u)
	}
	u := n.understudy
	if u == nil || b.ID != u.id || b.Seq <= u.applied {
		return
	}
	if b.Seq > 1 {
		u.fieldClock.Observe(b.Echo, b.Held, b.Sent, arrived)
	}
	for u.overtakers[b.Seq] = b; u.overtakers[u.applied+1] != nil; delete(u.overtakers, u.applied) {
		u.applied, u.heardAt = u.applied+1, now
		u.apply(now, arrived, u.overtakers[u.applied])
	}
}

func (u *understudy) apply(now, arrived clock.Time, b *Briefing) {
	// Taking the field's clock to be as far ahead as it can be makes every round trip seem longer, never shorter.
	_, latest := u.fieldClock.Theirs(arrived)
	shift := latest.Sub(arrived)
	for _, r := range b.Ups {
		up := unshifted(&r.Up, shift)
		up.Frames = slices.DeleteFunc(up.Frames, func(f wire.Frame) bool { return !u.inherited[f.Station] })
		u.engine.Frames(now, arrived, r.From, up)
	}
	for i := range b.Dossiers {
		if d := &b.Dossiers[i]; u.engine.Inherit(b.Sent.Add(-shift), arrived, d) {
			u.inherited[d.Station] = true
		}
		u.dossiers++
	}
	for _, r := range b.Asks {
		d := &doubled{held: held{r.Ask, arrived.Add(r.Ask.Left)}}
		u.inHand[r.From] = d
		u.engine.Ask(now, r.From, d.askedAt(now))
	}
	for _, origin := range b.Replied {
		delete(u.inHand, origin)
	}
	if b.Rehearsed {
		u.rehearsed = true
		if u.leader == u.node.self {
			u.askToStop(now)
		}
	}
	if b.Sessions != nil && u.stopAskedAt != clock.Never {
		u.takeOver(now, *b.Sessions, shift)
	}
}

// succeeds reports whether the understudy can serve an epoch. Any leader in between may have acknowledged more.
func (u *understudy) succeeds(epoch uint64) bool {
	return u.rehearsed && u.leader != u.node.self && epoch == u.epoch+1
}

func (u *understudy) askToStop(now clock.Time) {
	u.stopAskedAt = now
	u.report(now)
}

func (u *understudy) tick(now clock.Time) {
	n, stopping := u.node, u.stopAskedAt != clock.Never
	if now.Sub(u.heardAt) > handoverSilence || now.Sub(u.stopAskedAt) > stopPatience {
		n.understudy = nil
		if stopping {
			n.startEngine(now)
		}
		return
	}
	u.engine.Confirmed(now)
	u.engine.Tick(now)
	if !stopping && (u.applied > u.reported || len(u.probes) > 0) {
		u.report(now)
	}
}

func (u *understudy) report(now clock.Time) {
	p := &Progress{ID: u.id, Applied: u.applied, Sent: now, Probes: u.probes, Stop: u.stopAskedAt != clock.Never}
	u.reported, u.probes = u.applied, nil
	u.node.sendHandover(u.leader, &Handover{Progress: p})
}

func (u *understudy) takeOver(now clock.Time, sessions Sessions, shift time.Duration) {
	n, l := u.node, u.node.lead
	n.understudy, u.engine.Out = nil, l
	sessions.Next = max(sessions.Next, l.epoch<<epochShift)
	l.now, l.engine, l.sessions, l.shift, l.barriers.open = now, u.engine, sessions, shift, nil
	l.takenOver, l.provisional = map[engine.Origin]bool{}, true
	l.Confirm()
	for _, r := range u.probes {
		l.Orders(r.To, &r.Down)
	}
	for _, r := range u.early {
		l.fromField(now, now, r.From, &r.Up)
	}
	if same := len(u.inherited); same != u.dossiers || same != l.engine.Stations() {
		l.greetAll(now)
		l.engine.ExpectSnapshots(now)
	} else if u.leader != n.self {
		l.summonAll(now)
	}
	for _, origin := range slices.SortedFunc(maps.Keys(u.inHand), compareOrigins) {
		l.takenOver[origin] = true
		switch d := u.inHand[origin]; {
		case d.reply == nil:
		case d.reply.Status != api.Answer && now < d.replyBy: // It may only have lacked a station that is new to it.
			l.engine.Ask(now, origin, d.askedAt(now))
		default:
			l.Reply(origin, d.reply)
		}
	}
	if u.leader != n.self {
		n.askWaiting(now)
	}
}

func compareOrigins(a, b engine.Origin) int {
	return cmp.Or(cmp.Compare(a.Server, b.Server), cmp.Compare(a.Ticket, b.Ticket))
}

func (u *understudy) Reply(to engine.Origin, r *api.Reply) {
	if d := u.inHand[to]; d != nil {
		d.reply = r
	}
}

// Orders keeps only what the understudy's own rounds need. Acknowledging is still the leader's business.
func (u *understudy) Orders(to engine.Route, down *wire.Down) {
	needed := wire.Down{Session: down.Session, Sent: down.Sent}
	for _, order := range down.Orders {
		order.Ack, order.Commands = 0, slices.DeleteFunc(order.Commands, func(c wire.Command) bool { return !c.Probe })
		if order.VouchNow || len(order.Commands) > 0 {
			needed.Orders = append(needed.Orders, order)
		}
	}
	if len(needed.Orders) > 0 {
		u.probes = append(u.probes, RoutedDown{to, needed})
	}
}

// The leader raises the alarms, and takeOver sees to confirmation and the version.

func (*understudy) Alarm(_, _ string) {}
func (*understudy) Confirm()          {}
func (*understudy) Version() uint64   { return 1 }
