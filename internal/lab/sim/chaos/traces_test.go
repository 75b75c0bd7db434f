package chaos

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/demand"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/lab/workload"
)

// So many traces fit no message, and of five servers, only one may be in both partitions.
// The world is made by hand, since the judge of scenes takes the limits to be true.
func TestLastReadingsOfALargeMoveReachEveryReplica(t *testing.T) {
	t.Parallel()
	rows := make([]inventory.Sensor, 3500)
	for i := range rows {
		rows[i] = inventory.Sensor{ID: fmt.Sprint("m", i), Station: fmt.Sprint("s", i/700), Quantity: "load", Limits: breachLimits, Period: time.Second, MaxRate: math.Inf(1), Cost: 1}
	}
	v := testtool.MustGet(inventory.New(slices.Clone(rows), nil))
	s := scene{NewWorld(Site{
		Seed: *firstSeed, Servers: 5, Policy: demand.Names()[0], Inventory: v, Processes: 5,
		Truth: slices.Repeat([]workload.Series{{Values: []float64{70}}}, len(rows)), Readings: slices.Repeat([]workload.Series{{Values: []float64{70}}}, len(rows)),
		Split: testtool.MustGet(inventory.SiteOf(v).Moved(map[string]uint64{"s0": 1, "s1": 1, "s2": 1, "s3": 1, "s4": 2})),
	}), t}
	s.wait(2)
	s.ask("sum(load)", 0)
	s.strike(100, workload.Fault{Kind: workload.Cut, Stations: []string{"s0", "s1", "s2"}})
	s.publish(testtool.MustGet(s.catalog.Site().Moved(map[string]uint64{"s0": 2, "s1": 2, "s2": 2})), nil, 0)
	s.wait(32)
	for paused := 1; paused <= 5; paused++ {
		s.strike(4, workload.Fault{Kind: workload.Pause, Server: paused})
		s.wait(1)
		rows[paused].Limits.Hi = 50
		s.publishWhole(testtool.MustGet(inventory.New(slices.Clone(rows), nil)).Following(s.whole), nil, 0)
		s.wait(2)
		asked := s.sendAgain(paused%5+1, api.Request{Query: fmt.Sprintf("max(load{id=%q}) > 60", rows[paused].ID), DeadlineMs: 500}, 0)
		s.wait(2)
		if reply := s.Record(asked).Reply; reply == nil || reply.High < 70 {
			t.Errorf("without server %d, got %+v", paused, reply)
		}
	}
}
