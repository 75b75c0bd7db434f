package chaos

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// In these trials a sensor jumps past its rate, and machines stop just then. Later it jumps again while its station is away.
// If any reply showed the first jump, none may miss the second. The stations here have no disks, so only the servers can remember.

func TestJumpThatWasShownIsNeverForgotten(t *testing.T) {
	count := max(1, *seeds/2)
	var trials errgroup.Group
	var shown atomic.Int64
	trials.SetLimit(runtime.GOMAXPROCS(0))
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		trials.Go(func() error {
			trace := io.Discard
			if *seeds == 1 {
				trace = t.Output()
			}
			j := newJumpTrial(seed, trace)
			wasShown := j.stopAtTheJump()
			if !wasShown {
				return nil
			}
			shown.Add(1)
			if err := j.jumpUnheard(); err != nil {
				t.Errorf("seed %d, %s: %v", seed, j.kind, err)
			}
			return nil
		})
	}
	_ = trials.Wait()
	if t.Logf("%d seeds: %d showed the jump before the stop", count, shown.Load()); count > 20 && shown.Load() < int64(count/4) {
		t.Error("too few jumps were shown")
	}
}

func TestRestartOfAServerExcusesNoJump(t *testing.T) {
	if j := newJumpTrial(44011373, io.Discard); j.stopAtTheJump() {
		testtool.Must(t, j.jumpUnheard())
	}
}

// A round waits for the log, so a jump costs no answer unless the deadline is short.
func TestJumpOnAHealthySiteIsAnswered(t *testing.T) {
	for _, deadline := range []int{50, 200, 1000} {
		asked, refused := map[string]int{}, map[string]int{}
		for seed := *firstSeed; seed < *firstSeed+max(3, *seeds/10); seed++ {
			j := newJumpTrial(seed, io.Discard)
			j.askUntil(j.jumpAt-time.Second/4, deadline)
			j.askUntil(j.jumpAt+time.Second, deadline)
			j.RunUntil(j.Now() + time.Second)
			for _, r := range j.Records {
				if r.Sent < j.jumpAt-time.Second/4 {
					continue
				}
				// Around the jump itself, either of two samples may be current.
				if asked[j.kind]++; r.Reply == nil || r.Reply.High-r.Reply.Low > jumpBy {
					refused[j.kind]++
				}
			}
		}
		if t.Logf("at %d ms: of %v, these were left at the limits: %v", deadline, asked, refused); deadline == 1000 && len(refused) > 0 {
			t.Error("a query that had time to wait was refused")
		}
	}
}

const beforeJumps, jumpBy, secondJumpAt = 10.0, 40.0, 30 * time.Second

type jumpTrial struct {
	*World
	dice
	kind   string
	jumpAt time.Duration
}

func newJumpTrial(seed uint64, trace io.Writer) *jumpTrial {
	const ms = time.Millisecond
	d := dice{rand.New(rand.NewPCG(seed, 45))}
	j := &jumpTrial{dice: d, kind: []string{"periodic", "on demand", "read by its station"}[seed%3]}
	row := inventory.Sensor{
		ID: "meter", Station: "yard", Quantity: "load", Limits: breachLimits, Period: oneOf(d, 100*ms, 250*ms, 1000*ms), MaxRate: 1, Cost: 1,
		Latency: d.between(2*ms, 20*ms),
	}
	site := Site{Seed: seed, Trace: trace, Drifting: true, Servers: oneOf(d, 1, 3, 3, 5), Policy: d.policy(), Processes: 1}
	switch j.kind {
	case "on demand":
		row.Read = inventory.OnDemand
	case "read by its station":
		site.Reads = []sim.Reads{{}}
	}
	first, values := int64(4*time.Second/row.Period), make([]float64, time.Minute/row.Period)
	for k := range int64(len(values)) {
		if values[k] = beforeJumps; k >= int64(secondJumpAt/row.Period) {
			values[k] += 2 * jumpBy
		} else if k >= first {
			values[k] += jumpBy
		}
	}
	site.Inventory = testtool.MustGet(inventory.New([]inventory.Sensor{row}, nil))
	site.Truth, site.Readings = []workload.Series{{Values: values}}, []workload.Series{{Values: values}}
	j.World = NewWorld(site)
	j.RunUntil(3 * time.Second)
	j.jumpAt = j.sampleTimes(&j.Inventory.List()[0])(first)
	return j
}

func (j *jumpTrial) ask(accuracy float64, deadlineMs int) {
	j.Send(1+j.IntN(j.Servers), api.Request{Query: "max(load)", Accuracy: api.Within(accuracy), DeadlineMs: deadlineMs})
}

func (j *jumpTrial) askUntil(until time.Duration, deadlineMs int) {
	for ; j.Now() < until; j.RunUntil(j.Now() + 10*time.Millisecond) {
		j.ask(0, deadlineMs)
	}
}

// showsJump reports whether one reply has had the sensor below the jump, and another above.
func (j *jumpTrial) showsJump() bool {
	const middle = beforeJumps + jumpBy/2
	return slices.ContainsFunc(j.Records, func(r check.Record) bool { return r.Reply != nil && r.Reply.High < middle }) &&
		slices.ContainsFunc(j.Records, func(r check.Record) bool {
			return r.Reply != nil && (r.Reply.Low > middle || r.Reply.High == beforeJumps+jumpBy)
		})
}

// stopAtTheJump stops the station, and mostly every server too, as soon as the jump is shown, or earlier.
func (j *jumpTrial) stopAtTheJump() (shown bool) {
	j.askUntil(j.jumpAt-time.Second/4, 1000)
	if j.IntN(2) == 0 {
		j.Weather = j.weather()
	}
	if j.IntN(4) == 0 {
		for _, n := range j.Perm(j.Servers)[:1+j.IntN(j.Servers)] {
			j.servers[n].disk.SetFull(true)
		}
	}
	if j.IntN(2) == 0 {
		j.Inject(workload.Fault{
			At: j.jumpAt + j.upTo(time.Second/10), For: j.upTo(time.Second / 2), Server: 1 + j.IntN(j.Servers),
			Kind: oneOf(j.dice, workload.Kill, workload.Pause, Partition, Reconnect),
		})
	}
	for stopAt := j.jumpAt + oneOf(j.dice, j.upTo(time.Second/10), 2*time.Second, 2*time.Second); j.Now() < stopAt && !j.showsJump(); j.Step(nil) {
		j.ask(0, oneOf(j.dice, 50, 200, 1000))
	}
	if j.IntN(5) > 0 {
		j.Inject(workload.Fault{At: j.Now(), Kind: workload.Blackout})
	}
	j.Inject(workload.Fault{At: j.Now(), For: 2 * time.Second, Kind: KillField})
	j.RunUntil(j.Now() + 2*time.Second)
	j.Weather = Calm
	for _, s := range j.servers {
		s.disk.SetFull(false)
	}
	return j.showsJump()
}

// jumpUnheard has the sensor read once more, and then jump while its station is away.
func (j *jumpTrial) jumpUnheard() error {
	j.RunUntil(secondJumpAt - 2*time.Second)
	j.ask(0, 1000)
	j.Inject(workload.Fault{At: secondJumpAt - time.Second/2, For: time.Hour, Kind: KillField})
	j.RunUntil(secondJumpAt + time.Second/2)
	j.ask(jumpBy, 200)
	j.RunUntil(j.Now() + time.Second)
	before, after := j.Records[len(j.Records)-2].Reply, j.Records[len(j.Records)-1].Reply
	if before == nil || before.Status != api.Answer || before.Low != beforeJumps+jumpBy {
		return fmt.Errorf("the healed site gave %+v", before)
	} else if after == nil || after.High < beforeJumps+2*jumpBy {
		return fmt.Errorf("forgotten: the second jump got %+v", after)
	}
	return nil
}
