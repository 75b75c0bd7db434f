package node

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestLastReadingPassesFromASurvivorToTheServersThatRestarted(t *testing.T) {
	g := newRig(t, 2*copySensors/perStation)
	g.mustAnswer(1)
	g.tapUp = func(up *wire.Up) { up.Frames = nil }
	g.members.Generation, g.members.Starts = 2, []replica.Identity{{Server: 1, Start: 1}, {Server: 2, Start: 2}, {Server: 3, Start: 2}}
	g.run(2)
	g.run(3)
	for server := range 3 {
		g.admit(server+1, true)
	}
	g.pass(time.Second)
	g.servers[0].stopped = true
	rows := g.catalog.Inventory().List()
	rows[len(rows)-1].Limits.Hi = 30
	narrowed := query.NewCatalog(testtool.MustGet(inventory.New(rows, nil)))
	for _, s := range g.servers[1:] {
		s.Built(g.now, Prepare(narrowed, 2, s.Grid))
	}
	g.pass(time.Second)
	g.expectStretched(2, 3)
}

func TestLimitsThatAreNarrowedAfterARestartWaitForAnUnheardSensor(t *testing.T) {
	for name, c := range map[string]struct {
		foundedAt uint64
		heard     bool
		scales    []float64
		stretched bool
	}{
		"an unheard sensor":       {2, false, []float64{0.9}, true},
		"an edit before":          {2, false, []float64{2, 0.9}, true},
		"an edit that is undone":  {2, false, []float64{2, 1}, false},
		"a sensor that is heard":  {2, true, []float64{0.9}, false},
		"a site that has no past": {1, false, []float64{0.9}, false},
	} {
		g := newRig(t, 1)
		g.mustAnswer(1)
		if !c.heard {
			g.tapUp = func(up *wire.Up) { up.Frames = nil }
		}
		g.restartAll(c.foundedAt)
		for edit, scale := range c.scales {
			g.scaleFirstMax(scale, uint64(2+edit))
		}
		if stretched := g.ledger.Revision > 0; stretched != c.stretched {
			t.Errorf("with %s, the log has had a stretch: %v", name, stretched)
		} else if stretched {
			g.expectStretched(1, 2, 3)
		}
	}
}

func TestKnownBugSilentSensorIsCalledOutOfRangeWhenNarrowed(t *testing.T) {
	g := newRig(t, 1)
	g.mustAnswer(1)
	g.tapUp = func(up *wire.Up) { up.Frames = nil }
	g.restartAll(2)
	g.scaleFirstMax(0.9, 2) // It has only ever read 40.
	if len(g.ask(1).OutOfRange) == 0 {
		t.Error("the bug is fixed: remove this test and its known issue")
	}
}

// restartAll begins a second generation, whose founders were listed at an index of the log.
func (g *rig) restartAll(foundedAt uint64) {
	g.members.Generation, g.members.Starts = 2, []replica.Identity{{Server: 1, Start: 2}, {Server: 2, Start: 2}, {Server: 3, Start: 2}}
	g.members.Founders.Index, g.members.Voters.Index = foundedAt, foundedAt
	for server := range 3 {
		g.run(server + 1)
	}
	for server := range 3 {
		g.admit(server+1, true)
	}
	g.pass(3 * time.Second)
}

func (g *rig) scaleFirstMax(scale float64, version uint64) {
	rows := slices.Clone(g.catalog.Inventory().List())
	rows[0].Limits.Hi *= scale
	next := query.NewCatalog(testtool.MustGet(inventory.New(rows, nil)))
	for _, s := range g.servers {
		s.Built(g.now, Prepare(next, version, s.Grid))
	}
	g.pass(100 * time.Millisecond)
}
