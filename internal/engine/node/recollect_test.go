package node

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/wire"
)

func TestAnchorPassesFromASurvivorToTheServersThatRestarted(t *testing.T) {
	g := rigWithRate(t, 2*copySensors/perStation, 40, "0.01")
	g.mustAnswer(1)
	g.tapUp = func(up *wire.Up) { up.Frames = nil }
	g.members.Generation, g.members.Starts = 2, []replica.Identity{{Server: 1, Start: 1}, {Server: 2, Start: 2}, {Server: 3, Start: 2}}
	g.run(2)
	g.run(3)
	for server := range 3 {
		g.admit(server+1, true)
	}
	g.pass(time.Second)
	for _, s := range g.servers {
		if traces := s.store.Recollect(g.now, wire.SitePartition, int32(s.store.NumStations()-1)); len(traces) != perStation || traces[0].Anchor == nil {
			t.Errorf("server %d has %+v", s.Self, traces)
		}
	}
}
