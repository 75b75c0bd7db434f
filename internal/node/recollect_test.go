package node

import (
	"testing"
	"time"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/replica"
	"halden.example/bracket/internal/wire"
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
