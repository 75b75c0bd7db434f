package chaos

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"regexp"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// These trials have sensors leave their limits and break their rates, and hold the servers to whatever they have shown.
// They judge only by replies and alarms. Each sensor has a quantity of its own, and no two readings outside the limits are equal,
// so a reply's bounds tell which sample it showed.

func TestBreachThatWasShownIsNeverForgotten(t *testing.T) {
	runBreachTrials(t, *firstSeed, max(1, *seeds/3))
}

func TestPartitionsForgetNoBreach(t *testing.T) {
	runBreachTrials(t, PartitionSeeds+*firstSeed, max(1, *seeds/30))
}

func runBreachTrials(t *testing.T, first, count uint64) {
	var trials errgroup.Group
	var bound atomic.Int64
	trials.SetLimit(runtime.GOMAXPROCS(0))
	for seed := first; seed < first+count; seed++ {
		trials.Go(func() error {
			trace := io.Discard
			if *seeds == 1 {
				trace = t.Output()
			}
			trial := newBreachTrial(seed, trace)
			if err := trial.run(); err != nil {
				t.Errorf("seed %d: %v", seed, err)
			}
			bound.Add(trial.bound)
			return nil
		})
	}
	_ = trials.Wait()
	if t.Logf("%d seeds: %d replies were bound by what an earlier one had shown", count, bound.Load()); count > 1 && bound.Load() == 0 {
		t.Error("nothing was ever shown")
	}
}

type breachTrial struct {
	*World
	dice
	trace  io.Writer
	healed time.Duration
	// jumps says which sensors break their rates, and alarmedAt when an operator was first told so.
	jumps     []bool
	alarmedAt map[string]time.Duration
	bound     int64
	// oldDisks has a copy of each server's, all from one moment.
	oldDisks []*disk.Memory
	// widened says that the limits have been widened, and put back.
	widened bool
}

var breachLimits = interval.Interval{Hi: 100}

func newBreachTrial(seed uint64, trace io.Writer) *breachTrial {
	const ms = time.Millisecond
	divided := seed >= PartitionSeeds
	seed %= PartitionSeeds
	d := dice{rand.New(rand.NewPCG(seed, 43))}
	b := &breachTrial{dice: d, trace: trace, healed: d.between(8*time.Second, 24*time.Second), alarmedAt: map[string]time.Duration{}}
	var sensors []inventory.Sensor
	for i := range 2 + d.IntN(4) {
		row := inventory.Sensor{
			ID: fmt.Sprint("sensor-", i), Station: fmt.Sprint("station-", d.IntN(2)), Quantity: fmt.Sprint("q", i), Limits: breachLimits,
			Period: oneOf(d, 100*ms, 250*ms, 1000*ms), MaxRate: oneOf(d, math.Inf(1), 1), Cost: 1, Latency: d.between(2*ms, 100*ms),
		}
		if row.MaxRate == 1 && d.IntN(2) == 0 {
			row.Read = inventory.OnDemand
		}
		sensors = append(sensors, row)
	}
	v := testtool.MustGet(inventory.New(sensors, nil))
	site := Site{Seed: seed, Trace: b, Drifting: true, Servers: oneOf(d, 1, 3, 3, 3, 5), Policy: d.policy(), Inventory: v, Processes: len(v.Stations)}
	for i := range v.Len() {
		jumps := v.List()[i].MaxRate == 1 && d.IntN(2) == 0
		truth, readings := b.series(&v.List()[i], jumps)
		b.jumps = append(b.jumps, jumps)
		site.Truth, site.Readings = append(site.Truth, workload.Series{Values: truth}), append(site.Readings, workload.Series{Values: readings})
	}
	b.World = newTrialWorld(site, divided, b.healed)
	b.Weather = d.weather()
	for _, s := range b.servers {
		s.stoodStill = true // As in a real server, a query that is shed then gets bounds only after a barrier.
	}
	b.injectFaults()
	b.at(time.Duration(rand.New(rand.NewPCG(seed, 44)).Int64N(int64(b.healed))), func() {
		for _, s := range b.servers {
			b.oldDisks = append(b.oldDisks, s.disk.Copy())
		}
	})
	return b
}

// series has excursions that are steady, climb, wander or turn bad. Some have ended once the site is healed, and some never do.
// The truth stays at the limit, which is all that the judge of the five promises can hold a server to that has not heard.
func (b *breachTrial) series(row *inventory.Sensor, jumps bool) (truth, readings []float64) {
	lasts := max(1, int(time.Duration(oneOf(b.dice, 200, 700, 3000, 10_000))*time.Millisecond/row.Period))
	staysOut, out, bad := b.IntN(3) == 0, false, false
	var beyond, climb, wander, side float64
	for k := range int((b.healed + time.Minute) / row.Period) {
		if jumps {
			v := float64(b.IntN(100))
			truth, readings = append(truth, v), append(readings, v)
			continue
		}
		was := out
		if time.Duration(k)*row.Period >= b.healed {
			out, bad = staysOut, false
		} else if bad = bad != (b.IntN(3*lasts) == 0); b.IntN(lasts) == 0 {
			out = !out
		}
		if out && !was {
			beyond, climb, wander, side = oneOf(b.dice, 1.0, 50, 50, 5000), oneOf(b.dice, 0.0, 0, 3), oneOf(b.dice, 0.0, 20), oneOf(b.dice, 1.0, 1, -1)
		}
		reading := 100.0
		if beyond += climb; bad {
			reading = math.NaN()
		} else if out {
			reading = 50 + side*(51+beyond+math.Round(wander*b.Float64())-float64(k)/4096)
		}
		truth, readings = append(truth, 100), append(readings, reading)
	}
	for k := range int(time.Minute / row.Period) { // It then jumps as it did before, or stays where it is.
		if !jumps {
			k = len(truth) - 1
		}
		truth, readings = append(truth, truth[k]), append(readings, readings[k])
	}
	return truth, readings
}

func (b *breachTrial) injectFaults() {
	for _, f := range b.faults(&b.Site, b.healed) {
		switch f.Kind {
		case workload.Rewind: // With one that lags, an old disk makes a majority that knows no better. So those come last, in rewindMostDisks.
			f.Kind = workload.Wipe
		case SuspendField: // The exam is timed by the sensors' samples.
			continue
		case Reload, SlowBuild:
			if slices.Contains(b.jumps, true) {
				continue // An edit of a rate has it trusted again.
			}
		default:
		}
		b.Inject(f)
	}
	span := func() (at, length time.Duration) {
		at = time.Duration(b.Int64N(int64(b.healed)))
		return at, min(b.healed-at, b.between(2*time.Second, 12*time.Second))
	}
	for range 1 + b.IntN(2) {
		at, length := span()
		b.Inject(workload.Fault{At: at, For: length / 8, Kind: workload.Blackout})
		for process := range b.Processes {
			b.Inject(workload.Fault{At: at, For: length, Kind: KillField, Server: process})
		}
	}
	for range b.IntN(3) {
		at, length := span()
		for _, n := range b.Perm(b.Servers)[:1+b.IntN(b.Servers)] {
			b.at(at, func() { b.tracef("server %d has a full disk", n+1); b.servers[n].disk.SetFull(true) })
			b.at(at+length, func() { b.tracef("server %d has room", n+1); b.servers[n].disk.SetFull(false) })
		}
	}
}

var rateAlarm = regexp.MustCompile(`alarm for (\S+): changed faster`)

// Write reads the trace, as an operator reads the servers' logs.
func (b *breachTrial) Write(line []byte) (int, error) {
	if match := rateAlarm.FindSubmatch(line); match != nil && b.alarmedAt[string(match[1])] == 0 {
		b.alarmedAt[string(match[1])] = b.Now()
	}
	return b.trace.Write(line)
}

func (b *breachTrial) question(sensor int) string {
	return "max(" + b.Inventory.List()[sensor].Quantity + ")"
}

func (b *breachTrial) askUntil(until, gap time.Duration) {
	for ; b.Now() < until; b.RunUntil(b.Now() + time.Duration(b.ExpFloat64()*float64(gap))) {
		b.Send(1+b.IntN(b.Servers), api.Request{
			Query: b.question(b.IntN(len(b.jumps))), Accuracy: api.Within(oneOf(b.dice, 0.0, 10, 200, 1e6)), DeadlineMs: oneOf(b.dice, 50, 200, 1000),
		})
	}
}

func (b *breachTrial) run() error {
	b.askUntil(b.healed, b.between(5*time.Millisecond, 50*time.Millisecond))
	b.Weather = Calm
	b.askUntil(b.healed+2*recovery, time.Second/5)
	if err := b.examine(true); err != nil {
		return err
	}
	// The servers must also remember, by themselves, what has ended and what has not.
	b.RunUntil(b.Now() + time.Second)
	b.Inject(workload.Fault{At: b.Now(), Kind: workload.Blackout})
	for process := range b.Processes {
		b.Inject(workload.Fault{At: b.Now(), For: time.Hour, Kind: KillField, Server: process})
	}
	b.RunUntil(b.Now() + recovery/2)
	if err := b.examine(false); err != nil {
		return err
	}
	if b.Seed%2 == 1 && !slices.Contains(b.jumps, true) {
		b.widenLimitsForAWhile()
		if err := b.examine(false); err != nil {
			return fmt.Errorf("after an edit was undone: %w", err)
		}
	}
	if b.Servers > 1 && b.Seed%2 == 0 {
		b.rewindMostDisks()
		if err := b.examine(false); err != nil {
			return fmt.Errorf("after old disks: %w", err)
		}
		for _, m := range b.machines {
			m.startProcess()
		}
		b.askUntil(b.Now()+2*time.Second, time.Second/20) // A rate that was forgotten misleads the first replies.
		b.RunUntil(b.Now() + 2*time.Second)
	}
	for sensor := range b.jumps {
		if err := b.holdToWhatWasShown(sensor); err != nil {
			return err
		}
	}
	_, err := b.Judge()
	return err
}

var widenedLimits = interval.Interval{Lo: -1e6, Hi: 1e6}

// widenLimitsForAWhile has the limits hold every reading, and then puts them back. A silent sensor keeps the wider ones.
func (b *breachTrial) widenLimitsForAWhile() {
	b.widened = true
	rows := slices.Clone(b.Inventory.List())
	for i := range rows {
		rows[i].Limits = widenedLimits
	}
	for _, b.Inventory = range []*inventory.Inventory{testtool.MustGet(inventory.New(rows, nil)), b.Inventory} {
		b.reload(nil, 0)
		b.logEdit()
		b.RunUntil(b.Now() + time.Second)
	}
}

// rewindMostDisks has a majority found a group on old disks. The others were dead or cut off, and may crash as they join it.
func (b *breachTrial) rewindMostDisks() {
	order, away := b.Perm(b.Servers), b.between(6*time.Second, 12*time.Second)
	current := 1 + b.IntN(b.Servers/2)
	for _, n := range order[:current] {
		b.Inject(workload.Fault{At: b.Now(), For: away, Kind: oneOf(b.dice, workload.Kill, workload.Isolate), Server: n + 1})
		if b.IntN(2) == 0 {
			crash := b.Now() + away + b.between(10*time.Millisecond, time.Second)
			b.Inject(workload.Fault{At: crash, For: time.Second / 10, Kind: workload.Kill, Server: n + 1})
		}
	}
	for _, n := range order[current:] {
		s := b.servers[n]
		b.after(time.Second/2, b.strike(workload.Fault{Kind: workload.Rewind}, s))
		// A wipe can erase a first founding that reached only one disk. A copy of that is another cluster's, which takes an operator.
		if old := b.oldDisks[n].Stored.Identity(); old != "" && old != s.disk.Stored.Identity() {
			b.tracef("the copy of server %d's disk is of another cluster", n+1)
			b.oldDisks[n] = disk.NewMemory()
		}
		s.disk, s.recalled = b.oldDisks[n], nil
	}
	b.RunUntil(b.Now() + away + recovery)
}

// examine demands that a healed site show the sensors that are out of range and no others, since showing nothing would forget nothing.
func (b *breachTrial) examine(withField bool) error {
	first := len(b.Records)
	for sensor := range b.jumps {
		// A reading that climbs outgrows what is logged of it now and then.
		for range 2 {
			b.Send(1+b.IntN(b.Servers), api.Request{Query: b.question(sensor), Accuracy: api.Within(10), DeadlineMs: 1000})
			b.RunUntil(b.Now() + time.Second/4)
		}
	}
	b.RunUntil(b.Now() + time.Second)
	for sensor := range b.jumps {
		readings, tries := b.Readings[sensor].Values, b.Records[first+2*sensor:][:2]
		if !slices.ContainsFunc(tries, func(r check.Record) bool {
			switch reply := r.Reply; {
			case reply == nil:
				return false
			case b.widened:
				return reply.Low == widenedLimits.Lo && reply.High == widenedLimits.Hi && (reply.OutOfRange == nil) == breachLimits.Contains(readings[len(readings)-1])
			case !breachLimits.Contains(readings[len(readings)-1]):
				return reply.OutOfRange != nil && reply.High-reply.Low < 1e5
			default:
				return reply.OutOfRange == nil && reply.High-reply.Low <= 100 && (reply.Status == api.Answer || !withField)
			}
		}) {
			return fmt.Errorf("the healed site gave %+v for %s at %v", tries[1].Reply, b.question(sensor), tries[1].Sent)
		}
	}
	return nil
}

// holdToWhatWasShown requires each reply to hold the reading that an earlier one showed, or a later reading, until one is in range.
// It withholds from the judge the replies that a broken rate misled before anyone knew of it.
func (b *breachTrial) holdToWhatWasShown(sensor int) error {
	row, readings := &b.Inventory.List()[sensor], b.Readings[sensor].Values
	takenAt, shownAt := b.sampleTimes(row), map[int]time.Duration{}
	var records []*check.Record
	for i := range b.Records {
		if r := &b.Records[i]; r.Reply != nil && r.Request.Query == b.question(sensor) {
			records = append(records, r)
		}
	}
	for _, r := range records {
		for _, end := range []float64{r.Reply.Low, r.Reply.High} {
			// A bound with room to spare may happen to equal a reading that is yet to come.
			if k := slices.Index(readings, end); k >= 0 && !breachLimits.Contains(end) && takenAt(int64(k)) <= r.Received && (shownAt[k] == 0 || r.Received < shownAt[k]) {
				shownAt[k] = r.Received
			}
		}
	}
	for _, r := range records {
		if alarmedAt := b.alarmedAt[row.ID]; b.jumps[sensor] && (alarmedAt == 0 || r.Sent <= alarmedAt) {
			r.Reply = nil
		}
		shown := -1
		for k, at := range shownAt {
			if at < r.Sent {
				shown = max(shown, k)
			}
		}
		held, ended := false, shown < 0
		for k := shown; !ended && takenAt(int64(k)) <= r.Received; k++ {
			held, ended = held || r.Reply.Low <= readings[k] && readings[k] <= r.Reply.High, breachLimits.Contains(readings[k])
		}
		if ended {
			continue
		}
		if b.bound++; !held {
			return fmt.Errorf("forgotten: %s was shown at %g by %v, and a query sent at %v got %+v", row.ID, readings[shown], shownAt[shown], r.Sent, r.Reply)
		}
	}
	return nil
}
