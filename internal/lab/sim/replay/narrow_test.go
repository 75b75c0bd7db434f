package replay

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/chaos"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstBurst  = flag.Uint64("first-burst", 1, "seed of the first burst on a narrow uplink")
	bursts      = flag.Uint64("bursts", 0, "number of bursts to search")
	traceBursts = flag.Bool("trace-bursts", false, "log what the field sent in each second of a burst")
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
	// heavyCaller is the name that asks a burst's questions.
	heavyCaller = "burst"
)

// burst is one caller's exact questions, on a site whose field shares an uplink.
type burst struct {
	seed                           uint64
	scale                          float64
	servers, processes, partitions int
	// room is the uplink's capacity, as a multiple of what the usual queries need.
	room              float64
	seconds, deadline int
	queries           []string
	accuracy          float64
	// trouble, unless it is nil, is called in each second from the burst's first, counted from zero.
	trouble func(world *chaos.World, second int)
}

func randomBurst(seed uint64) burst {
	random := rand.New(rand.NewPCG(seed, 0))
	b := burst{
		seed: seed, scale: 0.06 + 0.04*random.Float64(), servers: []int{1, 3, 3}[random.IntN(3)], processes: 2 + random.IntN(10),
		room: 1.1 + 0.7*random.Float64(), seconds: 3 + random.IntN(8), queries: []string{"sum(load)", "avg(temperature)", "avg(voltage)"}[random.IntN(2):],
	}
	b.deadline, b.partitions = []int{5, 5, 1, 2}[seed/2%4], []int{1, 1, 3}[seed%3]
	return b
}

func (b burst) String() string {
	return fmt.Sprintf("%d servers, %d processes, %d partitions, room %.1f, %d questions of %d s for %d s", b.servers, b.processes, b.partitions, b.room, len(b.queries), b.deadline, b.seconds)
}

// second is what happened in one. queue is the uplink's at its end.
type second struct {
	spent           sim.Totals
	uplinkBytes     int
	queue           time.Duration
	asked, answered float64
}

// aftermath is how the usual queries fared, and the field.
type aftermath struct {
	// before and during are shares that were answered, and heavy is the share of the burst's own questions.
	before, during, heavy float64
	// lasted is the seconds from the burst's last deadline until answers were as before for good.
	lasted int
	// stationCost is that from the burst on, as a multiple of the usual.
	stationCost  float64
	longestQueue time.Duration
	stormed      bool
}

func (a aftermath) String() string {
	if a.stormed {
		return "a storm of requests"
	}
	return fmt.Sprintf("before %.2f, during %.2f, its own %.2f, lasted %d s, station cost %.1f times, longest queue %d ms",
		a.before, a.during, a.heavy, a.lasted, a.stationCost, a.longestQueue.Milliseconds())
}

func (b burst) over() int { return burstFrom + b.seconds - 1 + b.deadline }

func (b burst) play(t *testing.T) (a aftermath) {
	end := b.over() + watchFor
	w := testtool.MustGet(workload.Generate("utility", b.seed, workload.Options{Scale: b.scale, Duration: time.Duration(end) * time.Second, QPS: 100}))
	truth, queries := testtool.MustGet(w.Truth(nil)), testtool.MustGet(w.Queries())
	site := chaos.Site{
		Seed: b.seed, Servers: b.servers, Processes: b.processes, Inventory: w.Inventory, Readings: truth, Truth: truth, Start: -headStart, Quick: true, Unacknowledged: true,
	}
	if whole := inventory.SiteOf(w.Inventory); b.partitions > 1 {
		site.Split = whole.Split(whole.Size() / b.partitions)
	}
	world, seconds := chaos.NewWorld(site), make([]second, end+3)
	for i := range seconds {
		b.begin(world, i)
		spent, carried := world.Totals(), world.Uplink.Bytes
		for world.Now() < time.Duration(i+1)*time.Second {
			world.Step(func() {
				for ; len(queries) > 0 && queries[0].At <= world.Now(); queries = queries[1:] {
					world.Ask(queries[0].Request)
				}
			})
		}
		seconds[i] = second{spent: world.Totals().Since(spent), uplinkBytes: world.Uplink.Bytes - carried, queue: world.Uplink.Wait()}
		if i >= burstFrom && stationCost(seconds[i:i+1]) > stormCost*stationCost(seconds[narrowFrom:burstFrom]) {
			return aftermath{stormed: true, lasted: watchFor}
		}
	}
	if _, err := world.Judge(); err != nil {
		t.Error(err)
	}
	for _, r := range world.Records {
		answered := 0.0
		if r.Reply != nil && r.Reply.Status == api.Answer {
			answered = 1
		}
		if r.Request.Client == heavyCaller {
			a.heavy += answered / float64(b.seconds*len(b.queries))
		} else if r.Sent >= 0 {
			s := &seconds[r.Sent/time.Second]
			s.asked, s.answered = s.asked+1, s.answered+answered
		}
	}
	b.sumUp(t, seconds[:end], &a)
	return a
}

// begin does what is due at the start of a second.
func (b burst) begin(world *chaos.World, second int) {
	switch {
	case second == measureFrom:
		world.Uplink.KbitPerSecond = 1e6
	case second == narrowFrom:
		world.Uplink.KbitPerSecond = b.room * float64(world.Uplink.Bytes) * 8 / 1000 / (narrowFrom - measureFrom)
	case second >= burstFrom && second < burstFrom+b.seconds:
		for _, query := range b.queries {
			world.Ask(api.Request{Query: query, Accuracy: api.Within(b.accuracy), DeadlineMs: 1000 * b.deadline, Client: heavyCaller})
		}
	}
	if b.trouble != nil && second >= burstFrom {
		b.trouble(world, second-burstFrom)
	}
}

func (b burst) sumUp(t *testing.T, seconds []second, a *aftermath) {
	a.before, a.during = answeredIn(seconds[narrowFrom:burstFrom-1]), answeredIn(seconds[burstFrom:b.over()])
	a.stationCost = stationCost(seconds[burstFrom:]) / stationCost(seconds[narrowFrom:burstFrom])
	for i := narrowFrom; i < len(seconds); i++ {
		s := seconds[i]
		if a.longestQueue = max(a.longestQueue, s.queue); i >= b.over() && i+window <= len(seconds) && answeredIn(seconds[i:i+window]) < a.before-0.05 {
			a.lasted = i + 1 - b.over()
		}
		if *traceBursts {
			t.Logf("%2d s: %5d probes, %5d pushes, %4d vouches, %4d bare, %4d kbit, queue %5d ms, answered %.2f",
				i, s.spent.Probes, s.spent.Pushes, s.spent.Vouches, s.spent.BareFrames+s.spent.BareOrders, s.uplinkBytes/125, s.queue.Milliseconds(), s.answered/s.asked)
		}
	}
}

func answeredIn(seconds []second) float64 {
	asked, answered := 0.0, 0.0
	for _, s := range seconds {
		asked, answered = asked+s.asked, answered+s.answered
	}
	return answered / asked
}

func stationCost(seconds []second) (mean float64) {
	for _, s := range seconds {
		mean += s.spent.StationCost / float64(len(seconds))
	}
	return mean
}

// No evidence is lost in a burst, so no time is allowed for reading the sensors again.
func TestSearchOfBurstsOnNarrowUplinks(t *testing.T) {
	for seed := *firstBurst; seed < *firstBurst+*bursts; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			b := randomBurst(seed)
			a := b.play(t)
			if t.Logf("%d: %v: %v", seed, b, a); a.lasted > recoverIn {
				t.Fail()
			}
		})
	}
}

func TestBurstLeavesANarrowUplinkToOtherCallers(t *testing.T) {
	t.Parallel()
	if a := randomBurst(1).play(t); a.before < 0.95 || a.during < 0.8 || a.lasted > recoverIn || a.stationCost > 3 {
		t.Error(a)
	}
}

// calmSite has no burst, and an uplink with room for whatever is asked.
func calmSite(trouble func(*chaos.World, int)) burst {
	return burst{seed: 1, scale: 0.06, servers: 3, processes: 4, room: 100, seconds: 5, deadline: 1, trouble: trouble}
}

func TestSiteRecoversOnceItsUplinkIsNoLongerTooNarrow(t *testing.T) {
	t.Parallel()
	b := calmSite(func(world *chaos.World, second int) {
		switch second {
		case 0:
			world.Uplink.KbitPerSecond /= 1000
		case 5:
			world.Uplink.KbitPerSecond *= 15
		}
	})
	if a := b.play(t); a.during > 0.5 || a.lasted > recoverIn || a.stationCost > 2 {
		t.Error(a)
	}
}

// A longer way looks like a queue at first, but no restraint would shorten it.
func TestFineQuestionsAreAnsweredOverALinkThatHasSlowedForGood(t *testing.T) {
	t.Parallel()
	b := calmSite(func(world *chaos.World, _ int) { world.Weather.Reach = 300 * time.Millisecond })
	b.queries, b.accuracy, b.deadline = []string{"sum(load)"}, 1500, 5
	if a := b.play(t); a.heavy < 0.75 {
		t.Error(a)
	}
}
