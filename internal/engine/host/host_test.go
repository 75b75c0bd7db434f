package host

import (
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

// rig is a lone server with no field, whose registry the test plays.
type rig struct {
	*Host
	now clock.Time
	// applying, unless it is nil, is what the registry does just before it shows its index.
	applying func()
}

func newRig() *rig {
	g, ledger, start := &rig{now: clock.Time(time.Hour)}, &breach.Ledger{}, cluster.Start{Ballot: 1}
	applied := func() cluster.Applied {
		if g.applying != nil {
			g.applying()
		}
		return cluster.Applied{
			Ballot: 1, Index: 1, Renewal: disk.Renewal{Epoch: 1, Index: 1, Voters: []int{1}},
			Servers: []cluster.Seated{{Server: 1, Votes: true, Start: start}}, Self: start,
		}
	}
	table := new(placement.Table)
	g.Host = New(Config{
		Now: func() clock.Time { return g.now }, UnixMs: func() int64 { return 0 },
		Applied: applied, Ledger: func() *breach.Ledger { return ledger },
		Placement: func() *placement.Table { return table }, Place: func(next *placement.Table) { table = table.After(next) },
		NewLoop: func() Loop { return &loop{rig: g} },
	})
	return g
}

// loop is also its node's outputs, of which a node with no peers, field or queries uses one.
type loop struct {
	node.Outputs
	*Runner
	rig   *rig
	inbox []Input
	// shown is the catalog that the status had when the node last took one on.
	shown *query.Catalog
}

func (l *loop) Feed(input Input)       { l.inbox = append(l.inbox, input) }
func (l *loop) Start(r *Runner)        { l.Runner = r }
func (l *loop) Offer(input Input) bool { l.Feed(input); return true }
func (*loop) StatusChanged(clock.Time) {}
func (l *loop) Using(*node.Grid)       { l.shown = l.Status().Catalog }

func (l *loop) Take(n *node.Node) {
	for ; len(l.inbox) > 0; l.inbox = l.inbox[1:] {
		l.inbox[0](n, l.rig.now)
	}
}

func newCatalog() *query.Catalog {
	const csv = "id,station,quantity,min,max,period_ms,latency_ms\nm,s,load,0,100,1000,4\n"
	return query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(csv))))
}

func (g *rig) add() (l *loop, err error) {
	l = &loop{rig: g}
	l.Runner, err = g.Add(0, node.Config{Self: 1, Grid: node.Prepare(newCatalog(), 1, nil), Out: l}, l)
	return l, err
}

func TestInputReachesOnlyTheNodeOfItsPartitionAndWaitsForItsTurn(t *testing.T) {
	g := newRig()
	site := testtool.MustGet(g.add())
	if _, err := g.add(); err == nil {
		t.Error("a partition got a second node")
	}
	split := testtool.MustGet(newCatalog().Site().Moved(map[string]uint64{"s": 1}))
	g.Prepare(query.NewSiteCatalog(split, 2, nil))
	g.Lead(1)
	site.Turn() // It proposes the table,
	site.Turn() // and then makes the node.
	other := g.Runners()[1]
	got := map[*node.Node][]uint64{}
	for _, partition := range []uint64{1, 3, 0, 1} {
		g.Feed(partition, func(n *node.Node, _ clock.Time) { got[n] = append(got[n], partition) })
	}
	if other.Turn(); len(got) != 1 || !slices.Equal(got[other.Node], []uint64{1, 1}) {
		t.Errorf("after partition 1's turn: %v", got)
	}
	if site.Turn(); !slices.Equal(got[site.Node], []uint64{0}) {
		t.Errorf("after both turns: %v", got)
	}
}

func TestNewReplicaStartsFromTheInventoryThatCameWithItsMembers(t *testing.T) {
	g := newRig()
	l := testtool.MustGet(g.add())
	grid, changed := g.Prepare(query.NewSiteCatalog(newCatalog().Site(), 2, nil)), l.NextStatus()
	g.applying = func() { g.Feed(0, func(n *node.Node, now clock.Time) { n.Built(now, grid) }) }
	if l.Turn(); l.Status().Catalog != grid.Catalog {
		t.Error("the node has its members, and the old inventory")
	}
	if l.shown != grid.Catalog {
		t.Error("a reply from the new inventory could have left before the status showed it")
	}
	select {
	case <-changed:
	default:
		t.Error("nobody was told of the new status")
	}
}

func TestServerAnswersOnlyAfterItsVoteAndEveryHold(t *testing.T) {
	g := newRig()
	l := testtool.MustGet(g.add())
	expect := func(when string, want bool) {
		t.Helper()
		for range 1000 {
			g.now = g.now.Add(2 * time.Millisecond)
			l.Turn()
		}
		if got := l.Status().Answering; got != want {
			t.Errorf("%s, Answering is %t", when, got)
		}
	}
	g.SetLeader(0)
	expect("before its vote", false)
	release := g.Hold()
	g.SetLeader(1)
	g.SetLeader(1)
	expect("while it is held", false)
	release()
	release()
	g.SetLeader(0)
	expect("during a later election", true)
}

func TestStallBetweenTheTwoClocksMisdatesNoReply(t *testing.T) {
	g := newRig()
	l := testtool.MustGet(g.add())
	for _, stall := range []time.Duration{0, 200 * time.Millisecond} {
		g.config.UnixMs = func() int64 {
			g.now = g.now.Add(stall)
			return time.Duration(g.now).Milliseconds()
		}
		g.now = g.now.Add(wallClockEvery)
		if l.Turn(); l.Node.Vantage(g.now).WallClockOffsetMs != 0 {
			t.Errorf("after a stall of %v, replies are dated %d ms late", stall, l.Node.Vantage(g.now).WallClockOffsetMs)
		}
	}
}
