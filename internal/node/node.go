// Package node is one server's part in the cluster, with no I/O and no clock.
// The leader runs the engine. The others forward queries to it, and relay for field processes that cannot reach it.
package node

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
	"halden.example/bracket/internal/engine/policy"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// Outputs is where a node's work goes. Nothing that is handed over is changed afterwards.
type Outputs interface {
	// Reply comes at most once for a ticket, and may never come.
	Reply(ticket uint64, r *api.Reply)
	ToPeer(server int, m *Message)
	Handover(server int, h *Handover)
	ToField(link uint64, d *wire.Down)
	// Confirm asks a quorum whether this server still leads. Tokens rise.
	Confirm(token uint64)
	// Surpass says that the field has seen this epoch from a cluster whose history has been lost.
	Surpass(epoch uint64)
	Alarm(sensor, text string)
}

// Config describes a Node. Servers are numbered from 1.
type Config struct {
	Self int
	// Policy is empty for the default.
	Policy string
	// Seed must differ at every start, so that a reply meant for an earlier start is not taken for a new one.
	// It must be secret from the field, since the keys of sessions come from it.
	Seed uint64
	Out  Outputs
	// Stopwatch times a leader's work. It is nil in virtual time.
	Stopwatch func() clock.Time
	// LinksChanged is as in engine.Config.
	LinksChanged func(lost, returned []string)
}

// Grid is a prepared inventory.
type Grid = engine.Grid

// Prepare does the slow part of taking on an inventory, and is safe to call on any goroutine.
func Prepare(catalog *query.Catalog) *Grid { return engine.NewGrid(catalog) }

// Node is not safe for concurrent use.
type Node struct {
	self   int
	seed   uint64
	policy policy.Maker
	out    Outputs
	grid   *Grid

	stopwatch    func() clock.Time
	linksChanged func(lost, returned []string)

	// leader is zero while none is known, as it has been since leaderless.
	leader     int
	leaderless clock.Time
	lead       *leadership
	tokens     uint64

	// understudy is nil unless a handover to this server is under way.
	understudy   *understudy
	lastHandover uint64
	toSelf       []*Handover

	held      map[uint64]*held
	early     []early
	nextSweep clock.Time
	links     map[uint64]struct{}
	outbox    []*Message

	wallClockAt clock.Time
	wallClockMs int64
}

// New returns a node that knows no leader and no inventory.
func New(config Config) (*Node, error) {
	maker, err := policy.Find(config.Policy)
	if err != nil {
		return nil, err
	}
	return &Node{
		self: config.Self, seed: config.Seed, policy: maker, out: config.Out, stopwatch: config.Stopwatch, leaderless: -clock.Never,
		linksChanged: config.LinksChanged, held: map[uint64]*held{}, links: map[uint64]struct{}{},
	}, nil
}

// SetGrid changes the inventory. A leader hands over to a new engine for it, unless sensors have only gone
// out of service or come back, and answers from the last inventory while Briefing reports true.
func (n *Node) SetGrid(now clock.Time, grid *Grid) {
	n.grid, n.understudy = grid, nil
	switch {
	case n.lead == nil:
	case n.engine() == nil:
		n.startEngine(now)
	case n.leader != n.self:
		n.stepDown(now)
	case n.engine().Remark(grid):
		n.lead.briefer = nil
	default:
		n.lead.brief(now, n.self)
	}
}

// Lead says that this server leads in a new epoch.
func (n *Node) Lead(now clock.Time, epoch uint64) {
	n.leader, n.lead = n.self, &leadership{Node: n, epoch: epoch, began: now, beganUnix: n.wallClockMs / 1000}
	n.lead.routes = map[uint64]takenRoute{}
	if u := n.understudy; u != nil && u.succeeds(epoch) {
		u.askToStop(now)
	} else if n.understudy = nil; n.grid != nil {
		n.startEngine(now)
	}
}

// Follow says that another server leads, or with zero that none is known.
func (n *Node) Follow(now clock.Time, leader int) {
	if leader == n.self {
		leader = 0 // until Lead
	}
	if leader == 0 && n.leader != 0 {
		n.leaderless = now
	}
	n.leader = leader
	if n.lead != nil {
		// The engine of a leader that is handing over serves the field until its heir asks it to stop.
		if b := n.lead.briefer; b != nil && b.awaitsElection() && (leader == 0 || leader == b.heir) {
			b.deposedAt = min(b.deposedAt, now)
			return
		}
		n.understudy = nil
	}
	n.stepDown(now)
}

// SetWallClock relates now to Unix time. That only labels replies.
func (n *Node) SetWallClock(now clock.Time, unixMs int64) {
	n.wallClockAt, n.wallClockMs = now, unixMs
	if e := n.engine(); e != nil {
		e.SetWallClock(now, unixMs)
	}
}

func (n *Node) engine() *engine.Engine {
	if n.lead == nil {
		return nil
	}
	return n.lead.engine
}

// FromPeer takes another server's message.
func (n *Node) FromPeer(now clock.Time, from int, m *Message) {
	for _, r := range m.Replies {
		if r.Reply != nil {
			n.reply(r.Ticket^n.seed, r.Reply)
		}
	}
	for _, d := range m.Downs {
		if d.Down != nil {
			n.out.ToField(d.Link, d.Down)
		}
	}
	for _, u := range m.Ups {
		if u.Up != nil {
			n.takeUp(now, now, engine.Route{Server: from, Link: u.Link}, u.Up)
		}
	}
	if n.engine() == nil {
		n.keepEarly(now, from, m.Asks)
		return
	}
	for i := range m.Asks {
		n.lead.ask(now, engine.Origin{Server: from, Ticket: m.Asks[i].Ticket}, &m.Asks[i].Ask)
	}
}

// LinkUp says that a field process has connected.
func (n *Node) LinkUp(now clock.Time, link uint64) {
	n.links[link] = struct{}{}
	if n.engine() != nil {
		n.lead.greet(now, engine.Route{Server: n.self, Link: link}, n.lead.sessions.First)
	}
}

// LinkDown says that a connection has closed. It may come after the process has connected again.
func (n *Node) LinkDown(_ clock.Time, link uint64) { delete(n.links, link) }

// FromField takes a field process's message. Time that it has spent in a queue since it arrived adds no doubt about clocks.
func (n *Node) FromField(now, arrived clock.Time, link uint64, up *wire.Up) {
	if n.lead != nil {
		n.takeUp(now, arrived, engine.Route{Server: n.self, Link: link}, up)
	} else if n.leader != 0 {
		m := n.message(n.leader)
		m.Ups = append(m.Ups, RelayedUp{link, up})
	}
}

func (n *Node) takeUp(now, arrived clock.Time, from engine.Route, up *wire.Up) {
	if n.engine() != nil {
		n.lead.fromField(now, arrived, from, up)
	} else if u := n.understudy; u != nil && n.lead != nil {
		u.early = append(u.early, RoutedUp{from, *up})
	} else if claimed := up.Session >> epochShift; n.lead != nil && claimed >= n.lead.epoch {
		n.lead.doubtEpoch(now, claimed) // A cluster that awaits its backup catches up with the field meanwhile.
	}
}

// Tick does what is due and flushes all output. Call it after each batch of inputs, and every millisecond or two.
func (n *Node) Tick(now clock.Time) {
	if n.engine() != nil {
		n.lead.tick(now)
	}
	n.tickHandover(now)
	if now >= n.nextSweep || n.nextSweep.Sub(now) > time.Second {
		n.sweep(now)
	}
	n.flush()
}

// Worked says how long the caller has rested and worked since the last call, and whether inputs are still waiting.
// A leader paces its rounds by that.
func (n *Node) Worked(idle, busy time.Duration, behind bool) {
	if e := n.engine(); e != nil {
		e.Worked(idle, busy, behind)
	}
}

// Busy reports whether there are queries in hand.
func (n *Node) Busy() bool { return len(n.held) > 0 || n.engine() != nil && n.engine().Busy() }

// Report is a server's view of the field. Only a leader has one.
type Report struct {
	Leading bool
	Epoch   uint64
	engine.Report
}

// Report takes time in proportion to the number of sensors.
func (n *Node) Report(now clock.Time) Report {
	if n.engine() == nil {
		return Report{}
	}
	return Report{Leading: true, Epoch: n.lead.epoch, Report: n.engine().Report(now)}
}

func sortedKeys[V any](m map[uint64]V) []uint64 { return slices.Sorted(maps.Keys(m)) }
