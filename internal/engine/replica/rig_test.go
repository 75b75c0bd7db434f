package replica

import (
	"maps"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

const tick = time.Millisecond

// rig is some replicas that run by their own timers. A beat takes one tick.
type rig struct {
	t       *testing.T
	members Members
	servers map[int]*rigServer
	// cut holds the routes that lose all.
	cut map[[2]int]bool
}

type rigServer struct {
	*Replica
	rig *rig
	now clock.Time
	// A server that is stopped does nothing, and its beats wait. If it is suspended too, its clock stands still.
	stopped, suspended bool
	inbox, arriving    []*Beat
	applied            []Entry
	lost               time.Duration
	witnessed          bool
	copies             int
}

func newRig(t *testing.T, servers ...int) *rig {
	founders := List{Index: 1, Servers: servers}
	g := &rig{t: t, members: Members{Generation: 1, Founders: founders, Voters: founders}, servers: map[int]*rigServer{}, cut: map[[2]int]bool{}}
	for _, n := range servers {
		g.members.Starts = append(g.members.Starts, Identity{n, 1})
	}
	for _, id := range g.members.Starts {
		g.run(id, true)
	}
	g.pass(50 * tick)
	return g
}

func (g *rig) run(id Identity, founder bool) {
	m, s := g.members, &rigServer{rig: g, now: clock.Time(time.Duration(id.Server) * time.Hour)}
	m.Self, m.Founder = id, founder
	s.Replica, g.servers[id.Server] = New(m, 0, clock.NewWitnesses(), s), s
}

// start starts a server anew. Only its own beats tell the others.
func (g *rig) start(server int) {
	g.members.Voters.Index++
	id := Identity{server, g.members.Voters.Index}
	g.members.Starts, _ = raised(g.members.Starts, id)
	g.run(id, false)
}

func (g *rig) setVoters(servers ...int) {
	g.members.Voters = List{g.members.Voters.Index + 1, servers}
	for _, s := range g.servers {
		s.Configure(g.members)
	}
}

func (g *rig) part(a, b int, parted bool) { g.cut[[2]int{a, b}], g.cut[[2]int{b, a}] = parted, parted }

func (g *rig) pass(d time.Duration) {
	for range d / tick {
		for _, s := range g.servers {
			s.inbox, s.arriving = append(s.inbox, s.arriving...), nil
		}
		for _, n := range slices.Sorted(maps.Keys(g.servers)) {
			g.servers[n].tick()
		}
	}
}

func (s *rigServer) tick() {
	if !s.suspended {
		s.now = s.now.Add(tick)
	}
	if s.stopped || s.suspended {
		return
	}
	for _, b := range s.inbox {
		s.Receive(s.now, s.now, b)
	}
	s.inbox = nil
	// What is given up as the first peer is heard is no loss, since nothing was known before.
	loss, _ := s.witnesses.Settle(s.now)
	if !s.witnessed && !s.witnesses.Vacant() {
		if s.witnessed = true; loss.Most != clock.AnyLoss || loss.Proven {
			s.rig.t.Errorf("the first peer brought %+v", loss)
		}
	} else {
		s.lost += loss.Most
	}
	s.Advance(s.now)
	if source, _ := s.Source(); source != 0 {
		s.applied, s.copies = slices.Clone(s.rig.servers[source].applied), s.copies+1
		s.Copied()
	}
	s.Beat(s.now)
}

func (s *rigServer) Send(server int, b *Beat) {
	if to := s.rig.servers[server]; to != nil && !s.rig.cut[[2]int{s.self.Server, server}] {
		to.arriving = append(to.arriving, b)
	}
}

func (s *rigServer) Held(Identity, Entry) {}
func (s *rigServer) Apply(_ Identity, e Entry) int {
	s.applied = append(s.applied, e)
	return e.Batch.Size()
}

func (g *rig) write(server int, batch uint32) {
	s := g.servers[server]
	s.Append(s.now, &evidence.Batch{Bytes: uint64(batch)})
}

func (g *rig) expect(server int, batches ...uint32) {
	g.t.Helper()
	var got []uint32
	for _, e := range g.servers[server].applied {
		got = append(got, uint32(e.Batch.Bytes))
	}
	if !slices.Equal(got, batches) {
		g.t.Errorf("server %d has applied %v, want %v", server, got, batches)
	}
}

// confirms asks for a barrier, and reports whether it passes within the given time.
func (g *rig) confirms(server int, within time.Duration) bool {
	s := g.servers[server]
	asked := s.now
	s.Confirm()
	g.pass(within)
	confirmed := s.Confirmed()
	return confirmed > asked
}
