package overload

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim/chaos"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

type kind string

const (
	counts, sums, repeats kind = "new counts", "new sums", "one question"
	recurrent             kind = "recurring questions"
	stalls, theft         kind = "stalls", "stolen time"
	restart               kind = "restart of the field"
)

const (
	// Times count from the first query. The site is calm from calmFrom, until the overload begins.
	headStart, calmFrom, begins = 2 * time.Second, 7 * time.Second, 10 * time.Second
	recoverIn, watchFor         = 5 * time.Second, 3 * time.Second
	// A site has letGoIn to drop the queries of a caller that has hung up.
	letGoIn = 500 * time.Millisecond
	// scale gives 5,000 sensors. With slowness, they keep a server as busy as 100,000 would.
	scale, slowness = 0.05, 20
	// The ordinary callers ask usualRate queries a second, which are recurring different ones.
	usualRate, recurring = 100, 50
	flooder              = "flood"
	floodDeadline        = time.Second
	// A flood of recurring questions has floodQuestions. They are to be answered again within answerAgainIn of a stall.
	floodQuestions, answerAgainIn = 100, 2 * time.Second
	// readAll is the time to read each sensor once: at the pace of probes on these cores, and with a slow round trip.
	readAll = 4 * time.Second
)

// capacity is roughly how many queries of a flood one core answers in a second.
var capacity = map[kind]float64{counts: 200, sums: 50, repeats: 1000, recurrent: 1000}

type overload struct {
	seed                       uint64
	kind                       kind
	servers, cores, partitions int
	// times is a flood's rate, as a multiple of the capacity. For other kinds it says how hard they strike, from 2 to 10.
	times float64
	lasts time.Duration
	// stall, unless it is zero, is how long the first server stops, a second into a flood.
	stall time.Duration
	habits
}

func randomOverload(seed uint64) overload {
	random := rand.New(rand.NewPCG(seed, 0))
	kinds := []kind{counts, sums, repeats, stalls, theft, restart}
	return overload{
		seed: seed, kind: kinds[seed/2%uint64(len(kinds))], partitions: []int{1, 4}[seed%2], servers: []int{1, 3}[random.IntN(2)], cores: 2 << random.IntN(2),
		times: 2 + 8*random.Float64(), lasts: time.Duration(3+random.IntN(4)) * time.Second,
	}
}

func (o overload) String() string {
	return fmt.Sprintf("%s at %.1f for %v, on %d servers of %d cores, in %d partitions, %+v", o.kind, o.times, o.lasts, o.servers, o.cores, o.partitions, o.habits)
}

func (o overload) isFlood() bool { return capacity[o.kind] > 0 }

// rate is a flood's queries a second.
func (o overload) rate() float64 { return o.times * capacity[o.kind] * float64(o.cores) }

// outcome is how the callers fared.
type outcome struct {
	// These are the shares of the ordinary queries that were answered.
	before, during, after float64
	// answers is the flood's in a second, from its second second on, or once it has had time to get over its stall.
	answers float64
	// late counts the queries that had no reply in time, while their servers ran.
	late int
	// lingering is the queries in hand soon after the flood's caller has hung up on its last.
	lingering int
	err       error
}

func (o outcome) String() string {
	return fmt.Sprintf("others %.3f before, %.3f during, %.3f after; %.0f answers a second; %d late; %d linger; error %v", o.before, o.during, o.after, o.answers, o.late, o.lingering, o.err)
}

func (o overload) play() outcome {
	ends := begins + o.lasts
	recovered := ends + recoverIn
	if o.kind == restart {
		recovered += readAll
	}
	w := testtool.MustGet(workload.Generate("utility", o.seed, workload.Options{Scale: scale, Duration: time.Minute, QPS: usualRate}))
	truth, usual := testtool.MustGet(w.Truth(nil)), testtool.MustGet(w.Queries())[:recurring]
	site := chaos.Site{
		Seed: o.seed, Servers: o.servers, Processes: 4, Inventory: w.Inventory, Readings: truth, Truth: truth, Start: -headStart,
		Quick: true, Unacknowledged: true, CPU: chaos.CPU{Cores: o.cores, Slowness: slowness},
	}
	if whole := inventory.SiteOf(w.Inventory); o.partitions > 1 {
		site.Split = whole.Split(whole.Size() / o.partitions)
	}
	world, random := chaos.NewWorld(site), rand.New(rand.NewPCG(o.seed, 1))
	o.inject(world, random)
	question, asked, flooded, lingering := o.questions(w.Inventory, random), 0, 0, 0
	for world.Now() < recovered+watchFor {
		world.Step(func() {
			for ; float64(asked) < usualRate*world.Now().Seconds(); asked++ {
				world.Ask(usual[asked%recurring].Request)
			}
			for ; world.Now() < ends && float64(flooded) < o.rate()*(world.Now()-begins).Seconds(); flooded++ {
				o.flood(world, flooded, question())
			}
		})
		if o.hangUpAfter > 0 && world.Now() <= ends+o.hangUpAfter+letGoIn {
			charged, planned := world.InHand()
			lingering = max(charged, planned)
		}
	}
	world.RunUntil(max(world.Now()+5*time.Second, ends+time.Duration(o.shape(api.Request{}).DeadlineMs)*time.Millisecond))
	out := o.judge(world, recovered)
	out.lingering = lingering
	return out
}

func (o overload) flood(world *chaos.World, number int, request api.Request) {
	client := chaos.Client{Name: flooder, Owner: flooder}
	if o.names > 0 {
		client.Name += fmt.Sprint(number % o.names)
	}
	if o.hangUpAfter > 0 {
		world.SendAndHangUp(client, 1, o.shape(request), o.hangUpAfter)
	} else {
		world.SendAs(client, 1, o.shape(request))
	}
}

func (o overload) questions(site *inventory.Inventory, random *rand.Rand) func() api.Request {
	var ids []string
	for _, s := range site.List() {
		if s.Quantity == "temperature" {
			ids = append(ids, s.ID)
		}
	}
	return func() api.Request {
		text, accuracy := "count(temperature > 95)", len(ids)/96
		switch o.kind {
		case counts:
			text = fmt.Sprintf("count(temperature > %.6f)", 60+40*random.Float64())
		case recurrent:
			text = fmt.Sprintf("count(temperature > %d)", 60+random.IntN(floodQuestions))
		case sums:
			text, accuracy = fmt.Sprintf("sum(temperature{id!=%q,id!=%q})", ids[random.IntN(len(ids))], ids[random.IntN(len(ids))]), 10*len(ids)
		}
		return api.Request{Query: text, Accuracy: api.Within(float64(accuracy)), DeadlineMs: int(floodDeadline.Milliseconds())}
	}
}

func (o overload) inject(world *chaos.World, random *rand.Rand) {
	const period = 100 * time.Millisecond
	for server := 1; server <= o.servers; server++ {
		stall := time.Duration(30+5*o.times) * time.Millisecond
		for at := begins; o.kind == stalls && at < begins+o.lasts; at += period {
			world.Inject(workload.Fault{Kind: workload.Pause, Server: server, At: at + time.Duration(random.Int64N(int64(period-stall))), For: stall})
		}
		for left := o.times; o.kind == theft && left >= 2; left /= 2 {
			world.Inject(workload.Fault{Kind: chaos.Steal, Server: server, At: begins, For: o.lasts})
		}
	}
	if o.stall > 0 {
		world.Inject(workload.Fault{Kind: workload.Pause, Server: 1, At: begins + time.Second, For: o.stall})
	}
	for machine := 0; o.kind == restart && machine < world.Processes; machine++ {
		world.Inject(workload.Fault{Kind: chaos.KillField, Server: machine, At: begins, For: o.lasts})
	}
}

func (o overload) judge(world *chaos.World, recovered time.Duration) (out outcome) {
	ends := begins + o.lasts
	count := func(flood bool, from, until time.Duration) (asked, answered float64) {
		for _, r := range world.Records {
			if strings.HasPrefix(r.Request.Client, flooder) == flood && r.Sent >= from && r.Sent < until {
				if asked++; r.Reply != nil && r.Reply.Status == api.Answer {
					answered++
				}
			}
		}
		return asked, answered
	}
	share := func(from, until time.Duration) float64 {
		asked, answered := count(false, from, until)
		return answered / asked
	}
	out.before, out.during, out.after = share(calmFrom, begins-time.Second/5), share(begins, ends), share(recovered, recovered+watchFor)
	steady := begins + time.Second
	if o.stall > 0 {
		steady += o.stall + answerAgainIn
	}
	_, answered := count(true, steady, ends)
	out.answers = answered / (ends - steady).Seconds()
	for _, r := range world.Records {
		if unanswered(r) && r.Sent >= calmFrom && (o.kind != stalls || r.Sent >= ends) && (o.stall == 0 || r.Sent >= steady) {
			out.late++
		}
	}
	_, out.err = world.Judge()
	return out
}

// unanswered includes a query that a client library had to refuse by itself.
func unanswered(r check.Record) bool { return r.Reply == nil || r.Reply.Reason == api.NoServer }
