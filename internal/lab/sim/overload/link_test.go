package overload

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"strings"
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
	firstJam  = flag.Uint64("first-jam", 0, "seed of the first overload of a field link")
	jams      = flag.Uint64("jams", 0, "number of overloads of a field link to search")
	jamCause  = flag.String("jam-cause", "", "search only for this cause")
	traceJams = flag.Bool("trace-jams", false, "log what the field sent in each second")
)

// cause is what overloads a link.
type cause string

const (
	exactQuestions cause = "exact questions"
	squeeze        cause = "squeeze"
	fieldRestart   cause = "restart"
	stall          cause = "stall"
)

const (
	// Seconds count from the first query. The link's use is measured from measureFrom, and it is narrowed at narrowFrom.
	measureFrom, narrowFrom, jamFrom = 19, 22, 26
	// A site has recoverSeconds after a jam's end, and is watched for watchSeconds more.
	recoverSeconds, watchSeconds = 5, 20
	// A run is given up once a second's station cost is stormCost times the usual, since playing it out takes many minutes.
	stormCost   = 100
	heavyCaller = "report"
	// reportBytes is about what a sensor's first report takes on the link.
	reportBytes = 30
)

// jam is an overload of a link that the field shares.
type jam struct {
	seed                           uint64
	cause                          cause
	scale                          float64
	servers, processes, partitions int
	link                           chaos.Uplink
	// room is the link's capacity, as a multiple of what the usual queries need. A squeeze leaves it squeezed times that need.
	room, squeezed float64
	seconds        int
	// These are the heavy caller's.
	queries  []string
	accuracy float64
	deadline time.Duration
	// reach is how long the way is. detour is added to it for good, once the jam begins.
	reach, detour time.Duration
}

func randomJam(seed uint64) jam {
	random := rand.New(rand.NewPCG(seed, 0))
	j := jam{
		seed: seed, cause: []cause{exactQuestions, exactQuestions, squeeze, fieldRestart}[seed%4], partitions: []int{1, 1, 4}[seed%3],
		scale: 0.05 + 0.03*random.Float64(), servers: []int{1, 3, 3}[random.IntN(3)], processes: 2 + random.IntN(10),
		room: 1.2 + 0.6*random.Float64(), squeezed: 0.05 + 0.35*random.Float64(), seconds: 3 + random.IntN(8),
	}
	switch random.IntN(5) {
	case 0, 1:
		j.link.Bloated = true
	case 2:
		j.link.Loss = 0.01 * random.Float64()
	case 3:
		j.link.Machines = 1 + random.IntN(j.processes/2)
	}
	if j.cause == exactQuestions {
		j.queries = []string{"sum(load)", "avg(temperature)", "avg(voltage)"}[random.IntN(2):]
		j.deadline = time.Duration([]int{200, 300, 500, 1000, 2000, 5000}[random.IntN(6)]) * time.Millisecond
	}
	if other := random.IntN(3) == 0; other && j.cause == squeeze {
		j.seconds *= 4
	} else if other && j.cause == exactQuestions {
		j.queries = exactFeeders(70)
	}
	return j
}

// exactFeeders is questions that each need few probes.
func exactFeeders(feeders int) (queries []string) {
	for feeder := range feeders {
		queries = append(queries, fmt.Sprintf(`sum(load{feeder="%d"})`, feeder), fmt.Sprintf(`avg(voltage{line="%d"})`, feeder))
	}
	return queries
}

func (j jam) String() string {
	var what string
	switch j.cause {
	case exactQuestions:
		what = fmt.Sprintf("%d questions of %v for %d s", len(j.queries), j.deadline, j.seconds)
	case squeeze:
		what = fmt.Sprintf("a squeeze to %.2f for %d s", j.squeezed, j.seconds)
	case fieldRestart:
		what = "a restart"
	case stall:
		what = fmt.Sprintf("a stall of %d s", j.seconds)
	}
	return fmt.Sprintf("%s; %d servers, %d partitions, %d processes, room %.1f, reach %v, bloated %v, headerless %v, loss %.3f, narrow machines %d",
		what, j.servers, j.partitions, j.processes, j.room, j.reach, j.link.Bloated, j.link.Headerless, j.link.Loss, j.link.Machines)
}

// second is what happened in one. queue is the link's at its end.
type second struct {
	spent           sim.Totals
	linkBytes       int
	queue           time.Duration
	asked, answered float64
}

// aftermath is how the usual queries fared, and the field.
type aftermath struct {
	// before and during are the shares that were answered, and heavy is that of the heavy caller's questions.
	before, during, heavy float64
	// lasted is the seconds from the jam's end until answers were as before for good.
	lasted int
	// sent is what the field sent during the jam and the recovery, as a multiple of the usual. So is stationCost.
	sent, stationCost float64
	longestQueue      time.Duration
	// shares has the answers of each second, in tenths.
	shares string
}

func (a aftermath) String() string {
	return fmt.Sprintf("before %.2f, during %.2f, its own %.2f, lasted %d s, sent %.1f, station cost %.1f, longest queue %4d ms: %s",
		a.before, a.during, a.heavy, a.lasted, a.sent, a.stationCost, a.longestQueue.Milliseconds(), a.shares)
}

// ends is the second in which the jam's cause has ended. After a restart, that allows for reading each sensor once.
func (j jam) ends(sensors int, kbitPerSecond float64) int {
	if j.cause == fieldRestart {
		if j.link.Machines > 0 {
			sensors = sensors * j.link.Machines / j.processes
		}
		return jamFrom + 1 + int(float64(sensors*reportBytes)/125/kbitPerSecond)
	}
	return jamFrom + j.seconds + int((j.deadline-time.Millisecond)/time.Second)
}

func (j jam) play(t *testing.T) aftermath {
	length := time.Duration(max(90, jamFrom+j.seconds+2*recoverSeconds+watchSeconds)) * time.Second
	w := testtool.MustGet(workload.Generate("utility", j.seed, workload.Options{Scale: j.scale, Duration: length, QPS: usualRate}))
	truth, queries := testtool.MustGet(w.Truth(nil)), testtool.MustGet(w.Queries())
	site := chaos.Site{
		Seed: j.seed, Servers: j.servers, Processes: j.processes, Inventory: w.Inventory, Readings: truth, Truth: truth, Start: -headStart, Quick: true, Unacknowledged: true,
	}
	whole := inventory.SiteOf(w.Inventory)
	if j.partitions > 1 {
		site.Split = whole.Split(whole.Size() / j.partitions)
	}
	world, ends := chaos.NewWorld(site), jamFrom
	world.Weather.Reach = j.reach
	var seconds []second
	for len(seconds) < ends+recoverSeconds+watchSeconds {
		i := len(seconds)
		if j.begin(world, i); i == narrowFrom {
			ends = j.ends(whole.Size(), world.Uplink.KbitPerSecond)
		}
		spent, carried := world.Totals(), world.Uplink.Bytes
		for world.Now() < time.Duration(i+1)*time.Second {
			world.Step(func() {
				for ; queries[0].At <= world.Now(); queries = queries[1:] {
					world.Ask(queries[0].Request)
				}
			})
		}
		seconds = append(seconds, second{spent: world.Totals().Since(spent), linkBytes: world.Uplink.Bytes - carried, queue: world.Uplink.Wait()})
		if i >= jamFrom && seconds[i].spent.StationCost > stormCost*sumOf(seconds[narrowFrom:jamFrom]).spent.StationCost/(jamFrom-narrowFrom) {
			t.Fatal("a storm of requests")
		}
	}
	world.RunUntil(world.Now() + time.Second)
	if _, err := world.Judge(); err != nil {
		t.Error(err)
	}
	heavy := 0.0
	for _, r := range world.Records {
		answered := 0.0
		if r.Reply != nil && r.Reply.Status == api.Answer {
			answered = 1
		}
		if i := int(r.Sent / time.Second); r.Request.Client == heavyCaller {
			heavy += answered / float64(j.seconds*len(j.queries))
		} else if r.Reply != nil && r.Sent >= 0 && i < len(seconds) {
			seconds[i].asked, seconds[i].answered = seconds[i].asked+1, seconds[i].answered+answered
		}
	}
	a := sumUp(t, seconds, ends)
	a.heavy = heavy
	return a
}

// begin does what is due at the start of a second.
func (j jam) begin(world *chaos.World, second int) {
	switch link := &world.Uplink; {
	case second == measureFrom:
		*link = j.link
		link.KbitPerSecond = 1e6
	case second == narrowFrom:
		link.KbitPerSecond = j.room * float64(link.Bytes) / 125 / (narrowFrom - measureFrom)
	case j.cause == squeeze && second == jamFrom:
		link.KbitPerSecond *= j.squeezed / j.room
	case j.cause == squeeze && second == jamFrom+j.seconds:
		link.KbitPerSecond /= j.squeezed / j.room
	case j.cause == stall && second == jamFrom:
		link.Stall(world.Now() + time.Duration(j.seconds)*time.Second)
	case j.cause == fieldRestart && second == jamFrom:
		for machine := range j.processes {
			world.Inject(workload.Fault{Kind: chaos.KillField, Server: machine, At: world.Now(), For: 100 * time.Millisecond})
		}
	case second >= jamFrom && second < jamFrom+j.seconds:
		world.Weather.Reach = j.reach + j.detour
		for _, query := range j.queries {
			world.Ask(api.Request{Query: query, Accuracy: api.Within(j.accuracy), DeadlineMs: int(j.deadline.Milliseconds()), Client: heavyCaller})
		}
	}
}

func sumOf(seconds []second) (sum second) {
	for _, s := range seconds {
		sum.spent.Add(s.spent)
		sum.asked, sum.answered, sum.linkBytes = sum.asked+s.asked, sum.answered+s.answered, sum.linkBytes+s.linkBytes
	}
	return sum
}

func (s second) share() float64 { return s.answered / s.asked }

func sumUp(t *testing.T, seconds []second, ends int) (a aftermath) {
	// The shares are taken over window seconds, and count as before to within leeway.
	const window, leeway = 3, 0.05
	usual, jammed := sumOf(seconds[narrowFrom:jamFrom]), sumOf(seconds[jamFrom:ends+recoverSeconds])
	times := float64(ends+recoverSeconds-jamFrom) / (jamFrom - narrowFrom)
	a.before, a.during = sumOf(seconds[narrowFrom:jamFrom-1]).share(), sumOf(seconds[jamFrom:ends]).share()
	a.sent, a.stationCost = float64(jammed.linkBytes)/float64(usual.linkBytes)/times, jammed.spent.StationCost/usual.spent.StationCost/times
	var shares strings.Builder
	for i := narrowFrom; i < len(seconds); i++ {
		s := seconds[i]
		if a.longestQueue = max(a.longestQueue, s.queue); i >= ends && i+window <= len(seconds) && sumOf(seconds[i:i+window]).share() < a.before-leeway {
			a.lasted = i + 1 - ends
		}
		if i == jamFrom || i == ends {
			shares.WriteByte('|')
		}
		shares.WriteByte("0123456789."[int(10*s.share()+0.2)])
		if *traceJams {
			t.Logf("%2d s: %5d probes, %5d pushes, %4d vouches, %4d bare, %4d kbit, queue %5d ms, answered %.2f",
				i-jamFrom, s.spent.Probes, s.spent.Pushes, s.spent.Vouches, s.spent.BareFrames+s.spent.BareOrders, s.linkBytes/125, s.queue.Milliseconds(), s.share())
		}
	}
	a.shares = shares.String()
	return a
}

func TestSearchOfJams(t *testing.T) {
	for seed := *firstJam; seed < *firstJam+*jams; seed++ {
		if j := randomJam(seed); *jamCause == "" || j.cause == cause(*jamCause) {
			t.Run(fmt.Sprint(seed), func(t *testing.T) {
				t.Parallel()
				a := j.play(t)
				if t.Logf("%d: %v: %v", seed, j, a); a.lasted > recoverSeconds {
					t.Fail()
				}
			})
		}
	}
}

// Only the first wave may cost the others answers, since nothing has shown the link to be narrow by then.
func TestExactQuestionsLeaveANarrowLinkToOtherCallers(t *testing.T) {
	for deadline, partitions := range map[time.Duration]int{200 * time.Millisecond: 1, time.Second: 4, 5 * time.Second: 1} {
		t.Run(fmt.Sprint(deadline), func(t *testing.T) {
			t.Parallel()
			j := jam{
				seed: 1, cause: exactQuestions, scale: 0.06, servers: 3, processes: 6, partitions: partitions, room: 1.5, seconds: 10,
				queries: []string{"sum(load)", "avg(temperature)", "avg(voltage)"}, deadline: deadline,
			}
			if a := j.play(t); a.before < 0.95 || a.during < 0.8 || a.lasted > 0 || a.stationCost > 2 {
				t.Error(a)
			}
		})
	}
}

func TestManySmallExactQuestionsLeaveANarrowLinkToOtherCallers(t *testing.T) {
	t.Parallel()
	j := jam{seed: 1, cause: exactQuestions, scale: 0.06, servers: 3, processes: 6, room: 1.4, seconds: 5, queries: exactFeeders(70), deadline: 5 * time.Second}
	if a := j.play(t); a.before < 0.95 || a.during < 0.7 || a.lasted > 0 {
		t.Error(a)
	}
}

func TestSiteRecoversOnceItsLinkIsNoLongerTooNarrow(t *testing.T) {
	t.Parallel()
	j := jam{seed: 1, cause: squeeze, scale: 0.06, servers: 3, processes: 4, room: 1.5, squeezed: 0.1, seconds: 10}
	if a := j.play(t); a.during > 0.5 || a.lasted > recoverSeconds || a.stationCost > 2 {
		t.Error(a)
	}
}

// A longer way looks like a queue at first, but no restraint would shorten it.
func TestFineQuestionsAreAnsweredOverALinkThatHasSlowedForGood(t *testing.T) {
	t.Parallel()
	j := jam{
		seed: 1, cause: exactQuestions, scale: 0.06, servers: 3, processes: 4, room: 100, seconds: 5,
		queries: []string{"sum(load)"}, accuracy: 1500, deadline: 5 * time.Second, detour: 300 * time.Millisecond,
	}
	if a := j.play(t); a.heavy < 0.75 {
		t.Error(a)
	}
}

// This link counts headers, so joining messages makes 0.3 of the usual traffic just enough. One run's share moves by a tenth
// with any change of timing, so the mean of several is judged.
func TestLinkThatIsALittleTooNarrowLosesFewAnswers(t *testing.T) {
	for squeezed, least := range map[float64]float64{0.3: 0.85, 0.3 * 0.8: 0.65} {
		t.Run(fmt.Sprint(squeezed), func(t *testing.T) {
			t.Parallel()
			var shares [8]float64
			t.Cleanup(func() {
				mean := 0.0
				for _, share := range shares {
					mean += share / float64(len(shares))
				}
				if t.Logf("it answered %.3f", mean); mean < least {
					t.Fail()
				}
			})
			for i := range shares {
				t.Run(fmt.Sprint(1+i), func(t *testing.T) {
					t.Parallel()
					shares[i] = jam{seed: uint64(1 + i), cause: squeeze, scale: 0.06, servers: 3, processes: 4, room: 2, squeezed: squeezed, seconds: 15}.play(t).during
				})
			}
		})
	}
}
