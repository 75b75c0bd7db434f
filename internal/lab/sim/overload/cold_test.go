package overload

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim/chaos"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// coldStart is a divided site that is asked its usual queries before any sensor has a promise.
type coldStart struct {
	seed                       uint64
	servers, cores, partitions int
	scale, slowness, rate      float64
}

// play returns the share of the queries that was answered in each second.
func (c coldStart) play(t *testing.T, seconds int) (answered []float64) {
	t.Helper()
	lasts := time.Duration(seconds) * time.Second
	w := testtool.MustGet(workload.Generate("utility", c.seed, workload.Options{Scale: c.scale, Duration: time.Minute, QPS: c.rate}))
	truth, queries, whole := testtool.MustGet(w.Truth(nil)), testtool.MustGet(w.Queries()), inventory.SiteOf(w.Inventory)
	world := chaos.NewWorld(chaos.Site{
		Seed: c.seed, Servers: c.servers, Processes: 4, Inventory: w.Inventory, Readings: truth, Truth: truth, Start: -headStart,
		Split: whole.Split(whole.Size() / c.partitions), Piece: int(2048 / c.slowness), Quick: true, Unacknowledged: true, CPU: chaos.CPU{Cores: c.cores, Slowness: c.slowness},
	})
	for world.Now() < lasts {
		world.Step(func() {
			for ; queries[0].At <= world.Now(); queries = queries[1:] {
				world.Ask(queries[0].Request)
			}
		})
	}
	world.RunUntil(lasts + 5*time.Second)
	if _, err := world.Judge(); err != nil {
		t.Error(err)
	}
	answered, asked := make([]float64, seconds+1), make([]float64, seconds+1)
	for _, r := range world.Records {
		if asked[r.Sent/time.Second]++; r.Reply != nil && r.Reply.Status == api.Answer {
			answered[r.Sent/time.Second]++
		}
	}
	for i := range seconds {
		answered[i] /= asked[i]
	}
	return answered[:seconds]
}

// With slices as long as a lone planner's, frames and prices wait for all the partitions' rounds, and this site loses over 5 seconds' answers.
func TestPartitionsThatShareACoreWarmUp(t *testing.T) {
	t.Parallel()
	answered, lost := coldStart{seed: 1, servers: 1, cores: 1, partitions: 4, scale: 0.3, slowness: 11, rate: 250}.play(t, 10), 0.0
	for _, share := range answered {
		lost += 1 - share
	}
	if lost > 4.5 || answered[9] < 0.95 {
		t.Errorf("%.1f seconds' answers were lost: %.2f", lost, answered)
	}
}
