package replay

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim/chaos"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstBurst = flag.Uint64("first-burst", 1, "seed of the first burst on a narrow uplink")
	bursts     = flag.Uint64("bursts", 0, "number of bursts to search")
)

const (
	// The uplink is measured from measureFrom, and narrowed at narrowFrom. Seconds count from the first query.
	measureFrom, narrowFrom, burstFrom = 14, 17, 22
	// A site has recoverIn seconds after a burst's last deadline, and is watched for watchFor.
	recoverIn, watchFor = 5, 25
	// The shares that are answered are taken over so many seconds.
	window = 5
	// A run is given up once a second's station cost is stormCost times the usual, since playing it out takes many minutes.
	stormCost = 100
)

// burst is one caller's exact questions, on a site whose field shares an uplink.
type burst struct {
	seed               uint64
	scale              float64
	servers, processes int
	// room is the uplink's capacity, as a multiple of what the usual queries need.
	room    float64
	seconds int
	queries []string
}

func randomBurst(seed uint64) burst {
	random := rand.New(rand.NewPCG(seed, 0))
	return burst{
		seed: seed, scale: 0.06 + 0.04*random.Float64(), servers: []int{1, 3, 3}[random.IntN(3)], processes: 2 + random.IntN(10),
		room: 1.1 + 0.7*random.Float64(), seconds: 3 + random.IntN(8), queries: []string{"sum(load)", "avg(temperature)", "avg(voltage)"}[random.IntN(2):],
	}
}

// aftermath is how the usual queries fared, and the field.
type aftermath struct {
	// before and during are shares that were answered.
	before, during float64
	// lasted is the seconds from the burst's last deadline until answers were as before for good.
	lasted int
	// stationCost is that from the burst on, as a multiple of the usual.
	stationCost float64
	shares      []float64
	stormed     bool
}

func (a aftermath) String() string {
	if a.stormed {
		return "a storm of requests"
	}
	return fmt.Sprintf("before %.2f, during %.2f, lasted %d s, station cost %.1f times, %.1f", a.before, a.during, a.lasted, a.stationCost, a.shares)
}

func (b burst) play(t *testing.T) (a aftermath) {
	const deadline = 5
	over := burstFrom + b.seconds - 1 + deadline
	end := over + watchFor
	w := testtool.MustGet(workload.Generate("utility", b.seed, workload.Options{Scale: b.scale, Duration: time.Duration(end) * time.Second, QPS: 100}))
	truth, queries := testtool.MustGet(w.Truth(nil)), testtool.MustGet(w.Queries())
	world := chaos.NewWorld(chaos.Site{
		Seed: b.seed, Servers: b.servers, Processes: b.processes, Inventory: w.Inventory, Readings: truth, Truth: truth, Start: -headStart, Quick: true, Unacknowledged: true,
	})
	var costs []float64
	for second := range end + deadline {
		costs = append(costs, world.Totals().StationCost)
		switch {
		case second > burstFrom && costs[second]-costs[second-1] > stormCost*(costs[burstFrom]-costs[narrowFrom])/(burstFrom-narrowFrom):
			return aftermath{stormed: true, lasted: watchFor}
		case second == measureFrom:
			world.Uplink.KbitPerSecond = 1e6
		case second == narrowFrom:
			world.Uplink.KbitPerSecond = b.room * float64(world.Uplink.Bytes) * 8 / 1000 / (narrowFrom - measureFrom)
		case second >= burstFrom && second < burstFrom+b.seconds:
			for _, query := range b.queries {
				world.Ask(api.Request{Query: query, Accuracy: api.Within(0), DeadlineMs: 1000 * deadline, Client: "burst"})
			}
		}
		for world.Now() < time.Duration(second+1)*time.Second {
			world.Step(func() {
				for ; len(queries) > 0 && queries[0].At <= world.Now(); queries = queries[1:] {
					world.Ask(queries[0].Request)
				}
			})
		}
	}
	if _, err := world.Judge(); err != nil {
		t.Error(err)
	}
	asked, answered := make([]float64, end+deadline+1), make([]float64, end+deadline+1)
	for _, r := range world.Records {
		if second := r.Sent / time.Second; r.Request.Client != "burst" && r.Sent >= 0 {
			if asked[second]++; r.Reply != nil && r.Reply.Status == api.Answer {
				answered[second]++
			}
		}
	}
	share := func(from, to int) float64 { return sum(answered[from:to]) / sum(asked[from:to]) }
	a.before, a.during = share(narrowFrom, burstFrom-1), share(burstFrom, over)
	for second := over; second+window <= end; second++ {
		if share(second, second+window) < a.before-0.05 {
			a.lasted = second + 1 - over
		}
	}
	for second := burstFrom; second+window <= end; second += window {
		a.shares = append(a.shares, share(second, second+window))
	}
	a.stationCost = (costs[end] - costs[burstFrom]) / float64(end-burstFrom) / ((costs[burstFrom] - costs[narrowFrom]) / (burstFrom - narrowFrom))
	return a
}

func sum(values []float64) (total float64) {
	for _, v := range values {
		total += v
	}
	return total
}

// No evidence is lost in a burst, so no time is allowed for reading the sensors again.
func TestSearchOfBurstsOnNarrowUplinks(t *testing.T) {
	for seed := *firstBurst; seed < *firstBurst+*bursts; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			b := randomBurst(seed)
			a := b.play(t)
			if t.Logf("%.2v: %v", b, a); a.lasted > recoverIn {
				t.Fail()
			}
		})
	}
}

func TestSiteRecoversFromABurstOnANarrowUplink(t *testing.T) {
	t.Parallel()
	if a := randomBurst(1).play(t); a.before < 0.95 || a.lasted > recoverIn || a.stationCost > 3 {
		t.Error(a)
	}
}

// This shows an open bug, and is expected to fail. Callers have no shares of the uplink, so one can take it all while it asks.
func TestKnownBugBurstTakesANarrowUplinkFromOtherCallers(t *testing.T) {
	t.Parallel()
	if a := randomBurst(1).play(t); a.before < 0.95 || a.during > 0.8 {
		t.Errorf("it no longer shows the bug: %v", a)
	}
}
