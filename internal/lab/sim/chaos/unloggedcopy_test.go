package chaos

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// The disks are full throughout, and the field is gone. The sensor moves, so the copy of its new station says nothing of it.
func TestBreachThatIsNotYetLoggedReachesAServerThatRestarts(t *testing.T) {
	t.Parallel()
	for restarted := 1; restarted <= 3; restarted++ {
		meters := loneMeters(2, time.Second, twenty)
		meters[1].reads, meters[1].truth = turns(100, 3, 150), steady(100)
		s := sceneWith(t, *firstSeed, 3, 1, meters)
		for _, server := range s.servers {
			server.disk.SetFull(true)
		}
		s.wait(4)
		s.strike(100, workload.Fault{Kind: KillField})
		s.wait(2)
		rows := slices.Clone(s.Inventory.List())
		rows[1].Station = "s0"
		s.publishWhole(testtool.MustGet(inventory.New(rows, nil)).Following(s.whole), nil, 0)
		s.wait(3)
		s.strike(1, workload.Fault{Kind: workload.Kill, Server: restarted})
		s.wait(8)
		ticket := s.Send(restarted, api.Request{Query: "max(load)", Accuracy: api.Within(0), DeadlineMs: 500})
		s.wait(1)
		if reply := s.Record(ticket).Reply; reply.High < 150 {
			t.Errorf("server %d forgot the breach: %+v", restarted, reply)
		}
	}
}
