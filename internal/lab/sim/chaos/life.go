package chaos

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/wire"
)

// behindChance is the share of its steps in which a busy server has inputs waiting.
const behindChance = 0.05

// life is one start of a server's process. It joins the node to the cluster member, as the real server's loop does.
type life struct {
	*server
	node        *node.Node
	member      *cluster.Member
	connections map[uint64]*connection
	// inbox waits for the node's loop, and mail for the member's. Nothing orders one against the other.
	inbox, mail []func(now clock.Time)
	// leader and epoch are as the node last heard them. The epoch is zero unless this server leads.
	leader int
	epoch  uint64
}

func newLife(s *server) (*life, error) {
	w := s.world
	l := &life{server: s, connections: map[uint64]*connection{}}
	var err error
	seed := w.random.Uint64()
	config := node.Config{Self: s.number, Policy: w.Policy, Seed: seed, Out: nodeOutputs{l}}
	// Goroutines would read a seeded stopwatch in no fixed order.
	if w.Busy == 0 {
		config.Stopwatch = newStopwatch(seed)
	}
	if l.node, err = node.New(config); err != nil {
		return nil, err
	}
	l.loadGrid(w.catalog)
	servers := map[int]string{}
	for n := 1; n <= w.Servers; n++ {
		servers[n] = ""
	}
	shell := memberShell{l}
	l.member, err = cluster.NewMember(s.now(), cluster.Config{
		Self: s.number, Servers: servers, Seed: w.random.Uint64(), Disk: s.disk, Network: shell, Events: shell, State: shell,
	})
	if err != nil {
		return nil, err
	}
	return l, nil
}

func (l *life) loadGrid(catalog *query.Catalog) {
	l.take(func(now clock.Time) { l.node.SetGrid(now, node.Prepare(catalog)) })
}

// drain briefs an heir and then hands over to it, as the real server does.
func (l *life) drain() {
	heir := l.member.Heir()
	var awaitBriefing func(clock.Time)
	awaitBriefing = func(clock.Time) {
		if l.node.Briefing() {
			l.take(awaitBriefing)
		} else {
			l.member.HandOver(heir)
		}
	}
	if heir != 0 {
		l.take(func(now clock.Time) { l.node.Brief(now, heir) })
	}
	l.take(awaitBriefing)
}

func (l *life) take(input func(now clock.Time)) { l.inbox = append(l.inbox, input) }

func (l *life) tick(now clock.Time) {
	loops := [2]func(clock.Time){l.tickNode, l.tickMember}
	first := l.world.random.IntN(2)
	loops[first](now)
	loops[1-first](now)
}

func (l *life) tickNode(now clock.Time) {
	drain(&l.inbox, now)
	if busy := time.Duration(l.world.Busy * float64(step)); busy > 0 {
		l.node.Worked(step-busy, busy, l.world.chance(behindChance))
	}
	l.node.Tick(now)
	l.node.EachClock(now, l.checkClock)
}

func (l *life) checkClock(station int32, earliest, latest clock.Time) {
	w := l.world
	sampling := w.now.Add(-w.Truth[w.Inventory.Stations[station].First].Phase)
	if miss := max(earliest.Sub(sampling), sampling.Sub(latest)); miss > 0 {
		w.breachf("server %d's bounds on the clock of station %d miss it by %v", l.number, station, miss)
	}
}

func (l *life) tickMember(now clock.Time) {
	drain(&l.mail, now)
	l.member.Tick(now)
}

func drain(queue *[]func(clock.Time), now clock.Time) {
	inputs := *queue
	*queue = nil
	for _, input := range inputs {
		input(now)
	}
}

// nodeOutputs carries out what the node decides.
type nodeOutputs struct{ *life }

func (l nodeOutputs) Reply(ticket uint64, r *api.Reply) { l.world.replied(ticket, r) }

func (l nodeOutputs) ToPeer(to int, m *node.Message) {
	l.toNode(to, func(now clock.Time, peer *node.Node) { peer.FromPeer(now, l.number, m) })
}

func (l nodeOutputs) Handover(to int, h *node.Handover) {
	if tamper := l.world.Seams.Handover; tamper != nil {
		tamper(h)
	}
	l.toNode(to, func(now clock.Time, peer *node.Node) { peer.FromHandover(now, now, l.number, h) })
}

func (l nodeOutputs) toNode(to int, input func(clock.Time, *node.Node)) {
	l.world.carry(route{l.number, to}, func() {
		if peer := l.world.servers[to-1].life; peer != nil {
			peer.take(func(now clock.Time) { input(now, peer.node) })
		}
	})
}

func (l nodeOutputs) ToField(link uint64, d *wire.Down) {
	if c := l.connections[link]; c != nil {
		c.sendDown(d)
	}
}

func (l nodeOutputs) Confirm(token uint64) {
	if skip := l.world.Seams.Confirm; skip != nil && skip() {
		l.node.Confirmed(l.now(), l.epoch, token)
		return
	}
	l.member.Confirm(token)
	// These stand in for administrators' changes, so that elections meet logs of different lengths.
	if token%4 == 0 {
		l.member.Propose([]byte("a change"), false, nil)
	}
}

func (l nodeOutputs) Surpass(epoch uint64) {
	l.world.tracef("server %d is told of epoch %d", l.number, epoch)
	l.member.Surpass(epoch)
}

func (l nodeOutputs) Alarm(sensor, text string) { l.world.tracef("alarm for %s: %s", sensor, text) }

// memberShell is the member's network, listener and state machine.
type memberShell struct{ *life }

func (l memberShell) Send(to int, msg []byte, _ bool) {
	l.world.carry(route{l.number, to}, func() {
		if peer := l.world.servers[to-1].life; peer != nil {
			peer.mail = append(peer.mail, func(now clock.Time) { peer.member.Receive(now, l.number, msg) })
		}
	})
}

func (l memberShell) Lead(epoch uint64) {
	w := l.world
	w.tracef("server %d leads epoch %d", l.number, epoch)
	if earlier, ok := w.leaders[epoch]; ok {
		w.breachf("server %d leads epoch %d, which server %d has led", l.number, epoch, earlier)
	}
	w.leaders[epoch] = l.number
	l.take(func(now clock.Time) {
		l.leader, l.epoch = l.number, epoch
		l.node.Lead(now, epoch)
	})
}

func (l memberShell) Follow(leader int) {
	l.world.tracef("server %d follows %d", l.number, leader)
	l.take(func(now clock.Time) {
		l.leader, l.epoch = leader, 0
		l.node.Follow(now, leader)
	})
}

func (l memberShell) Confirmed(epoch, token uint64) {
	l.take(func(now clock.Time) { l.node.Confirmed(now, epoch, token) })
}

// The inventory is fixed, so the log holds nothing that must outlast its compaction.
func (memberShell) Apply([]byte)     {}
func (memberShell) Snapshot() []byte { return nil }
func (memberShell) Restore([]byte)   {}
