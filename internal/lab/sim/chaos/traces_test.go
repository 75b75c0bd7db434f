package chaos

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/demand"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

const jumpSecond = 80

// traceScene is a site whose sensors have all been answered as 70. They jump to 10 at jumpSecond.
type traceScene struct {
	scene
	rows []inventory.Sensor
}

// newTraceScene makes its world by hand, since the judge of scenes takes the limits to be true.
func newTraceScene(t *testing.T, servers, perStation int, partitions map[string]uint64) traceScene {
	rows := make([]inventory.Sensor, perStation*len(partitions))
	for i := range rows {
		rows[i] = inventory.Sensor{ID: fmt.Sprint("m", i), Station: fmt.Sprint("s", i/perStation), Quantity: "load", Limits: breachLimits, Period: time.Second, MaxRate: 0.01, Cost: 1}
	}
	values := slices.Concat(slices.Repeat([]float64{70}, jumpSecond), slices.Repeat([]float64{10}, 60))
	v, truth := testtool.MustGet(inventory.New(slices.Clone(rows), nil)), slices.Repeat([]workload.Series{{Values: values}}, len(rows))
	s := scene{NewWorld(Site{
		LoggedEdits: true, Seed: *firstSeed, Servers: servers, Policy: demand.Names()[0], Inventory: v, Processes: len(partitions),
		Truth: truth, Readings: truth, Split: testtool.MustGet(inventory.SiteOf(v).Moved(partitions)),
	}), t}
	s.wait(2)
	s.ask("sum(load)", 0)
	return traceScene{s, rows}
}

// narrowAndAsk lowers a sensor's max to 50, and has a server say whether it is over 60.
func (s traceScene) narrowAndAsk(sensor, server int) *api.Reply {
	s.rows[sensor].Limits.Hi = 50
	s.publishWhole(testtool.MustGet(inventory.New(slices.Clone(s.rows), nil)).Following(s.whole), nil, 0)
	s.wait(2)
	asked := s.sendAgain(server, api.Request{Query: fmt.Sprintf("max(load{id=%q}) > 60", s.rows[sensor].ID), DeadlineMs: 500}, 0)
	s.wait(2)
	return s.Record(asked).Reply
}

// killFieldUntilTheJump leaves only the servers to know where the sensors were.
func (s traceScene) killFieldUntilTheJump() {
	for process := range s.Processes {
		s.Inject(workload.Fault{At: s.Now(), For: (jumpSecond+1)*time.Second - s.Now(), Kind: KillField, Server: process})
	}
}

func (s traceScene) expectJumpFound(sensor int) {
	s.RunUntil((jumpSecond + 4) * time.Second)
	s.Send(2, api.Request{Query: fmt.Sprintf("max(load{id=%q})", s.rows[sensor].ID), Accuracy: api.Within(0), DeadlineMs: 1000})
	if s.wait(2); s.servers[1].life.ledger.Find(breach.KeyOf(&s.rows[sensor])).Rate == nil {
		s.t.Errorf("the jump of sensor %d went unseen", sensor)
	}
}

// Of five servers, only one may be in both partitions.
func TestEveryReplicaKeepsTheFormerLimitsAfterALargeMove(t *testing.T) {
	t.Parallel()
	s := newTraceScene(t, 5, 700, map[string]uint64{"s0": 1, "s1": 1, "s2": 1, "s3": 1, "s4": 2})
	s.strike(100, workload.Fault{Kind: workload.Cut, Stations: []string{"s0", "s1", "s2"}})
	s.publish(testtool.MustGet(s.catalog.Site().Moved(map[string]uint64{"s0": 2, "s1": 2, "s2": 2})))
	s.wait(32)
	for paused := 1; paused <= 5; paused++ {
		s.strike(4, workload.Fault{Kind: workload.Pause, Server: paused})
		s.wait(1)
		if reply := s.narrowAndAsk(paused, paused%5+1); reply == nil || reply.High < 70 {
			t.Errorf("without server %d, got %+v", paused, reply)
		}
	}
}

// Of seven servers, partition 1 shares none with 2, nor with 7, which is placed only after the move.
func TestPastOfALargeMoveReachesAPartitionOnOtherServers(t *testing.T) {
	for _, to := range []uint64{2, 7} {
		t.Run(fmt.Sprint(to), func(t *testing.T) {
			t.Parallel()
			s := newTraceScene(t, 7, 900, map[string]uint64{"s0": 1, "s1": 1, "s2": 1, "s3": 1, "s4": 1, "s5": 1, "s6": 2})
			s.killFieldUntilTheJump()
			s.publish(testtool.MustGet(s.catalog.Site().Moved(map[string]uint64{"s0": to, "s1": to, "s2": to, "s3": to, "s4": to})))
			s.wait(34)
			for _, sensor := range []int{0, 4499} {
				if reply := s.narrowAndAsk(sensor, 1); reply == nil || reply.High < 70 {
					t.Errorf("sensor %d gave %+v", sensor, reply)
				}
			}
			s.expectJumpFound(1)
		})
	}
}

// The second partition is on servers 1, 4 and 5.
func TestPastOfAMovedSensorWaitsForAPartitionThatIsLost(t *testing.T) {
	for name, lostFor := range map[string]float64{"back again": 37, "still lost": 100} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newTraceScene(t, 5, 2, map[string]uint64{"s0": 1, "s1": 1, "s2": 2})
			s.killFieldUntilTheJump()
			s.strike(lostFor, workload.Fault{Kind: workload.Kill, Server: 4})
			s.strike(lostFor, workload.Fault{Kind: workload.Kill, Server: 5})
			s.wait(3)
			s.move("s0", 2)
			s.wait(42)
			if reply := s.narrowAndAsk(0, 2); reply == nil || reply.High < 70 {
				t.Errorf("got %+v", reply)
			}
			if lostFor < jumpSecond {
				s.expectJumpFound(1)
			}
		})
	}
}
