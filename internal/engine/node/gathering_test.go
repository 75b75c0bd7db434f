package node

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// renewInTurn begins a generation in which nothing is heard of station n for n gaps. It returns how long the servers then held their rounds back.
func (g *rig) renewInTurn(gap time.Duration) (held time.Duration) {
	began, snapshots := g.now, map[string]wire.Frame{}
	var latest wire.Up
	g.tapUp = func(up *wire.Up) {
		if up.Move != 0 {
			latest = *up
		}
		for _, f := range up.Frames {
			if f.Snapshot {
				snapshots[f.Station] = f
			}
		}
		up.Frames = nil
	}
	g.members.Generation++
	for _, s := range g.servers {
		g.admit(s.Self, true)
	}
	for waiting := slices.Clone(g.catalog.Inventory().Stations); !g.servers[0].Answering(g.now); g.pass(rigTick) {
		turn := time.Duration(len(g.catalog.Inventory().Stations)-len(waiting)) * gap
		if len(waiting) > 0 && len(snapshots) > 0 && g.now.Sub(began) >= turn {
			up := latest
			up.Frames, waiting = []wire.Frame{snapshots[waiting[0].Name]}, waiting[1:]
			g.servers[0].FromField(g.now, g.now, 1, &up)
		}
	}
	return g.now.Sub(began)
}

func TestNewGenerationHoldsItsRoundsOnlyWhileSnapshotsKeepComing(t *testing.T) {
	const slack = 30 * rigTick
	for name, c := range map[string]struct {
		stations  int
		gap, want time.Duration
	}{
		"all come at once":      {5, 0, 0},
		"they come in turn":     {5, snapshotGap / 2, 2 * snapshotGap},
		"the others are away":   {5, time.Hour, snapshotGap},
		"they take a long time": {40, snapshotGap / 2, fieldWait},
	} {
		if held := newRig(t, c.stations).renewInTurn(c.gap); held < c.want || held > c.want+slack {
			t.Errorf("when %s, rounds were held for %v", name, held)
		}
	}
}
