package sim

import (
	"maps"
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestStationResumesOnlyAfterTrouble(t *testing.T) {
	v := testtool.MustGet(inventory.New([]inventory.Sensor{{
		ID: "a", Station: "s", Quantity: "q", Limits: interval.Interval{Hi: 1}, Period: time.Second, MaxRate: math.Inf(1), Cost: 1,
	}}, nil))
	server := &streamer{inventory: v, heard: func(clock.Time, *wire.Report) {}}
	f := NewField(0, Config{
		Inventory: v, Truth: []workload.Series{{Values: []float64{1}}}, Servers: 1, Uplink: server,
		Faults: []workload.Fault{{At: 10 * time.Second, For: 10 * time.Second, Kind: workload.Cut, Stations: []string{"s"}}},
	})
	for _, c := range []struct{ at, from, until time.Duration }{{15 * time.Second, 0, time.Second}, {40 * time.Second, 20 * time.Second, 25 * time.Second}} {
		server.run(f, c.at)
		if resumed := f.Milestones().Resumed; resumed < c.from || resumed > c.until {
			t.Errorf("by %v the station last resumed at %v, want from %v to %v", c.at, resumed, c.from, c.until)
		}
	}
}

func TestOnlyALinkInUseIsAMove(t *testing.T) {
	f := &Field{homes: map[uint64]int{}}
	for _, m := range []struct {
		server int
		move   uint64
	}{{0, 1}, {1, 0}, {0, 1}, {2, 2}, {0, 0}, {2, 2}} {
		f.now++
		f.noteHome(m.server, &wire.Up{Move: m.move})
	}
	if left := f.Milestones().Left; !maps.Equal(left, map[int]time.Duration{1: 4}) {
		t.Errorf("it left %v, want only the first server, with its fourth message", left)
	}
}
