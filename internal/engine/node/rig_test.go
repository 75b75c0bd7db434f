package node

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

const (
	rigTick = time.Millisecond
	// Each station has perStation sensors, which all read 40 and are sampled once a minute.
	perStation = 50
)

// rig is three nodes and one field process, with the registry played by the test. A message takes one tick.
type rig struct {
	t       testing.TB
	now     clock.Time
	catalog *query.Catalog
	members Members
	servers []*rigServer
	field   *sim.Field
	next    []func()
	// ledger is what the log holds. It takes no amendment while full.
	ledger     *breach.Ledger
	full       bool
	amendments int
	// lose, unless it is nil, picks the messages between servers that are lost.
	lose func(from, to int, m *Message) bool
	// delay, unless it is nil, gives the time that such a message takes beyond its tick.
	delay     func(from, to int, m *Message) time.Duration
	snapshots int
	// tapUp and tapDown, unless they are nil, see the field's messages.
	tapUp   func(*wire.Up)
	tapDown func(*wire.Down)
}

type rigServer struct {
	*Node
	*rig
	stopped bool
	// unfed says that the log does not reach it.
	unfed        bool
	replies      []*api.Reply
	renewals     int
	reportedLost []string
}

func newRig(t testing.TB, stations int) *rig { return rigReading(t, stations, 40) }

func rigReading(t testing.TB, stations int, value float64, adjust ...func(*rig)) *rig {
	return rigWithRate(t, stations, value, "", adjust...)
}

func rigWithRate(t testing.TB, stations int, value float64, maxRate string, adjust ...func(*rig)) *rig {
	var csv strings.Builder
	csv.WriteString("id,station,quantity,min,max,period_ms,latency_ms,max_rate\n")
	for i := range stations * perStation {
		fmt.Fprintf(&csv, "m%05d,s%03d,load,0,100,60000,4,%s\n", i, i/perStation, maxRate)
	}
	v, founders := testtool.MustGet(sheet.Read(strings.NewReader(csv.String()))), replica.List{Index: 1, Servers: []int{1, 2, 3}}
	g := &rig{t: t, ledger: &breach.Ledger{}, now: clock.Time(time.Second), catalog: query.NewCatalog(v), servers: make([]*rigServer, 3)}
	g.members = Members{Generation: 1, Founders: founders, Voters: founders}
	for _, n := range founders.Servers {
		g.members.Starts = append(g.members.Starts, replica.Identity{Server: n, Start: 1})
	}
	truth := slices.Repeat([]workload.Series{{Values: []float64{value}}}, v.Len())
	g.field = sim.NewField(g.now, sim.Config{Inventory: v, Truth: truth, Servers: 3, Uplink: g, Seed: 1})
	for _, n := range founders.Servers {
		g.run(n)
		g.admit(n, true)
	}
	for _, change := range adjust {
		change(g)
	}
	g.pass(200 * rigTick)
	return g
}

func (g *rig) run(server int) {
	s := &rigServer{rig: g}
	s.Node = testtool.MustGet(New(g.now, Config{Self: server, Grid: Prepare(g.catalog, 1, nil), Out: s}))
	g.servers[server-1] = s
	g.field.Receive(g.now, server-1, nil)
	s.LinkUp(g.now, 1)
}

func (g *rig) admit(server int, founder bool) {
	m := g.members
	m.Self, m.Founder = m.Starts[server-1], founder
	g.servers[server-1].SetLedger(g.ledger)
	g.servers[server-1].SetMembers(g.now, m)
}

func (g *rig) restart(server int) {
	g.members.Starts = slices.Clone(g.members.Starts)
	g.members.Starts[server-1].Start++
	g.run(server)
	g.admit(server, false)
}

func (g *rig) pass(d time.Duration) {
	for range d / rigTick {
		g.now = g.now.Add(rigTick)
		due := g.next
		g.next = nil
		for _, do := range due {
			do()
		}
		for _, s := range g.servers {
			if !s.unfed {
				s.SetLedger(g.ledger)
			}
			if !s.stopped {
				s.Tick(g.now)
			}
		}
		g.field.Advance(g.now)
	}
}

// ask returns a server's reply to an exact sum of all sensors.
func (g *rig) ask(server int) *api.Reply {
	g.t.Helper()
	const deadline = 600 * time.Millisecond
	s, request := g.servers[server-1], api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: int(deadline.Milliseconds())}
	ticket := len(s.replies)
	s.Ask(g.now, uint64(ticket), Ask{Request: request, Left: deadline})
	for end := g.now.Add(2 * deadline); len(s.replies) == ticket; g.pass(rigTick) {
		if g.now > end {
			g.t.Fatalf("server %d did not reply", server)
		}
	}
	return s.replies[ticket]
}

func (g *rig) mustAnswer(server int) *api.Reply {
	g.t.Helper()
	reply := g.ask(server)
	if truth := 40 * float64(reply.Sensors); reply.Status != api.Answer || reply.Low > truth || reply.High < truth {
		g.t.Fatalf("server %d gave %+v", server, reply)
	}
	return reply
}

func (g *rig) isolate(server int) {
	g.lose = func(from, to int, _ *Message) bool { return from == server || to == server }
}

func (g *rig) later(server int, do func(*rigServer)) {
	if s := g.servers[server-1]; !s.stopped {
		g.next = append(g.next, func() { do(s) })
	}
}

func (g *rig) Redial(int) {}

func (g *rig) Send(link int, up *wire.Up) {
	if g.tapUp != nil {
		g.tapUp(up)
	}
	for i := range up.Frames {
		if up.Frames[i].Snapshot {
			g.snapshots++
		}
	}
	g.later(link+1, func(s *rigServer) { s.FromField(g.now, g.now, 1, up) })
}

func (s *rigServer) ToPeer(server int, m *Message) {
	if g := s.rig; g.lose == nil || !g.lose(s.Self, server, m) {
		due := g.now
		if g.delay != nil {
			due = due.Add(g.delay(s.Self, server, m))
		}
		var arrive func(*rigServer)
		arrive = func(peer *rigServer) {
			if g.now <= due {
				g.next = append(g.next, func() { arrive(peer) })
			} else {
				peer.FromPeer(g.now, g.now, s.Self, m)
			}
		}
		g.later(server, arrive)
	}
}

// Amend has server 1 lead, and a commit take ten ticks.
func (s *rigServer) Amend(a *breach.Amendment) bool {
	if size := len(testtool.MustGet(a.MarshalMsg(nil))); size >= MaxAmendment {
		s.t.Errorf("an amendment takes %d bytes", size)
	}
	var commit func(in int)
	commit = func(in int) {
		if in > 0 {
			s.next = append(s.next, func() { commit(in - 1) })
		} else {
			s.ledger, s.amendments = s.ledger.Amended(a), s.amendments+1
		}
	}
	if s.Self == 1 && !s.full {
		commit(10)
	}
	return s.Self == 1
}

func (s *rigServer) ToField(_ uint64, d *wire.Down) {
	if s.tapDown != nil {
		s.tapDown(d)
	}
	s.later(s.Self, func(*rigServer) { s.field.Receive(s.rig.now, s.Self-1, d) })
}

func (s *rigServer) Reply(_ uint64, r *api.Reply)  { s.replies = append(s.replies, r) }
func (s *rigServer) Renew(uint64)                  { s.renewals++ }
func (s *rigServer) Resolve(*Grid, string, bool)   {}
func (s *rigServer) Using(*Grid)                   {}
func (s *rigServer) Alarm(_, _ string)             {}
func (*rigServer) Fallback(uint64, *api.Reply)     {}
func (s *rigServer) LinksChanged(lost, _ []string) { s.reportedLost = append(s.reportedLost, lost...) }
