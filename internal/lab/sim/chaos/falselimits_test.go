package chaos

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

// In these trials the truth itself leaves the limits and breaks the rates, and edits narrow the limits past it.
// A reply may miss it only while nobody can know that. Each sensor rests for some seconds at a value that it never has again,
// so a reply tells which it showed. One more sensor counts the time, which pins down the instant of each reply.

func TestWhatIsKnownToBeFalseIsNeverReliedOn(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+(*seeds+4)/5; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			if err := newFalseTrial(seed, sceneTrace(t)).run(); err != nil {
				t.Errorf("%v\nreplay: go test ./internal/lab/sim/chaos -run KnownToBeFalse -seed %d -seeds 1 -trace-scenes", err, seed)
			}
		})
	}
}

func TestSeedsThatOnceDeniedAReading(t *testing.T) {
	for name, seed := range map[string]uint64{
		"a move to a lost partition": 2783, "a stale trace": 1003, "three quick edits": 2463, "two excursions in one report": 2261,
		"a move back to a station": 5101007, "a value that no station heard": 5100398, "a silent sensor beside a fed one": 5101178,
		"an old last reading on a server that was away": 9401119, "a band that ends at the next value": 9410633,
		"a move back just after an excursion": 44010294, "a copy while no disk takes a breach": 44013516,
		"a band that ends at another sensor's value": 44013180, "an open bound beside another sensor's value": 44013954,
		"a copy across an edit": 77000135, "an amendment that crosses an edit at level 1": 144,
	} {
		if err := newFalseTrial(seed, nil).run(); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

const (
	// Faults and edits come between these times. All values are inside the first limits from then on.
	falseBegins, falseEnds = 3 * time.Second, 30 * time.Second
	ticker                 = "ticker"
	overTheLimits          = "max(load) > 105"
	lowestMax              = 60
)

type falseTrial struct {
	*World
	dice
	rows []inventory.Sensor
	// truths has each sensor's value in each second.
	truths map[string][]float64
	// reached is when each query came to its server, and alarms when each rate was first said to be broken.
	reached []time.Duration
	alarms  *breachTrial
	// told is when a station first sent each value of each sensor.
	told map[shownValue]time.Duration
	// unexplained has the queries ask for no explanation, which leaves little to judge.
	unexplained bool
}

func newFalseTrial(seed uint64, trace io.Writer) *falseTrial {
	const ms = time.Millisecond
	d := dice{rand.New(rand.NewPCG(seed, 57))}
	f := &falseTrial{dice: d, truths: map[string][]float64{}, alarms: &breachTrial{trace: io.Discard, alarmedAt: map[string]time.Duration{}}}
	if trace != nil {
		f.alarms.trace = trace
	}
	linked := seed%4 == 0
	for i := range 3 + d.IntN(4) {
		row := inventory.Sensor{
			ID: fmt.Sprint("m", i), Station: fmt.Sprint("s", 1+d.IntN(3)), Quantity: "load", Limits: breachLimits,
			Period: oneOf(d, 100*ms, 250*ms), MaxRate: oneOf(d, math.Inf(1), 2000, 1), Cost: 1, Latency: d.between(2*ms, 400*ms),
		}
		switch kind := d.IntN(3); {
		case i == 0:
			row.ID, row.Station, row.Period, row.MaxRate, row.Latency = ticker, "s0", 100*ms, math.Inf(1), 2*ms
		case linked:
			row.Source = fmt.Sprintf("sensor://%s/p?heartbeat_ms=1", row.ID)
		case kind == 0:
			row.Source = "feed://" + row.ID
		case kind == 1 && !math.IsInf(row.MaxRate, 1):
			row.Read = inventory.OnDemand
		}
		f.rows = append(f.rows, row)
	}
	v := testtool.MustGet(inventory.New(slices.Clone(f.rows), nil))
	site := Site{Seed: seed, Trace: f.alarms, Drifting: true, Servers: oneOf(d, 1, 3, 3, 5, 5), Policy: d.policy(), Inventory: v, Processes: len(v.Stations)}
	for _, row := range v.List() {
		site.Truth = append(site.Truth, f.series(row))
	}
	if site.Readings, site.Reads = site.Truth, make([]sim.Reads, v.Len()); linked {
		site.SensorLink = &sim.SensorLink{KeepAlive: time.Second, Took: func(int32, int64, clock.Time) {}}
	}
	for i, row := range v.List() {
		if !linked && row.Source != "" {
			site.Reads[i] = sim.Reads{{}}
		}
	}
	if d.IntN(2) == 0 {
		site.Split = d.regrouped(inventory.SiteOf(v))
	}
	site.LoggedEdits = seed%3 != 0
	f.World = NewWorld(site)
	f.alarms.World, f.told, f.Seams.Up = f.World, map[shownValue]time.Duration{}, f.noteTold
	f.scheduleFaults()
	for at := falseBegins; at < falseEnds; at += d.between(300*ms, 6*time.Second) {
		f.at(at, func() { f.edit(!linked) })
	}
	for at := falseEnds; at < falseEnds+recovery/2; at += time.Second { // The log may not take the first.
		f.at(at, func() {
			if at == falseEnds || !slices.Equal(f.whole.List(), v.List()) {
				f.declare(v.List())
			}
		})
	}
	return f
}

func (f *falseTrial) noteTold(up *wire.Up, _ func(*wire.Down)) (delay time.Duration) {
	for _, frame := range up.Frames {
		for _, report := range frame.Reports {
			for _, v := range report.Values {
				f.tell(frame.Station, report.Sensor, v)
			}
		}
		for _, row := range frame.Rows {
			for _, reading := range row.Readings {
				f.tell(frame.Station, reading.Sensor, reading.Value)
			}
		}
		for _, health := range frame.Health {
			if health.OutOfRange != nil {
				f.tell(frame.Station, health.Sensor, *health.OutOfRange)
			}
		}
	}
	return 0
}

// tell credits a value to each sensor that has had that place in the station, since a frame does not name its inventory.
func (f *falseTrial) tell(station string, place uint16, v float64) {
	for _, catalog := range append(slices.Clip(f.superseded), f.catalog) {
		for _, slice := range catalog.Site().Slices() {
			if n, found := slice.Station(station); found && slice.Stations[n].First+int32(place) < slice.Stations[n].End {
				value := shownValue{slice.ID(slice.Stations[n].First + int32(place)), v}
				f.told[value] = cmp.Or(f.told[value], f.Now())
			}
		}
	}
}

func (f *falseTrial) series(row inventory.Sensor) (readings workload.Series) {
	var truth, read []float64
	for len(truth) < 100 {
		v, lasts, bad := oneOf(f.dice, 20, 70, 80, 120, 150.0)+float64(len(truth))/8, oneOf(f.dice, 1, 1, 3, 12), f.IntN(4) == 0
		if len(truth) == 0 {
			lasts += 2
		} else if len(truth) >= int(falseEnds.Seconds()) {
			v, lasts, bad = 10, 100, false
		}
		for second := range min(lasts, 100) {
			if truth, read = append(truth, v), append(read, v); bad && second > 1 {
				read[len(read)-1] = math.NaN()
			}
			if len(truth) == int(falseEnds.Seconds()) {
				break
			}
		}
	}
	f.truths[row.ID] = truth
	for at := time.Duration(0); at < 100*time.Second; at += row.Period {
		if readings.Values = append(readings.Values, read[at/time.Second]); row.ID == ticker {
			readings.Values[len(readings.Values)-1] = at.Seconds()
		}
	}
	return readings
}

// scheduleFaults has one fault of the servers at a time, since a value inside the limits is kept only in their memory.
func (f *falseTrial) scheduleFaults() {
	for at := falseBegins + f.between(time.Second, 10*time.Second); at < falseEnds; {
		lasts, kind := min(falseEnds-at, f.between(time.Second, 10*time.Second)), oneOf(f.dice, workload.Pause, workload.Isolate, workload.Kill)
		struck := f.Perm(f.Servers)[:f.Servers/2]
		if kind == workload.Kill {
			struck = struck[:min(1, len(struck))]
		}
		for _, n := range struck {
			f.Inject(workload.Fault{At: at, For: lasts, Kind: kind, Server: n + 1})
		}
		at += lasts + f.between(3*time.Second, 10*time.Second)
	}
	spell := func() (at, lasts time.Duration) {
		at = falseBegins + time.Duration(f.Int64N(int64(falseEnds-falseBegins)))
		return at, min(falseEnds-at, f.between(2*time.Second, 20*time.Second))
	}
	for range f.IntN(3) {
		at, lasts := spell()
		f.Inject(workload.Fault{At: at, For: lasts, Kind: workload.Cut, Stations: []string{oneOf(f.dice, f.Inventory.Stations[1:]...).Name}})
	}
	if at, lasts := spell(); f.IntN(3) == 0 {
		for _, s := range f.servers {
			f.at(at, func() { f.tracef("server %d has a full disk", s.number); s.disk.SetFull(true) })
			f.at(at+lasts, func() { s.disk.SetFull(false) })
		}
	}
}

func (f *falseTrial) edit(sensorsMove bool) {
	if f.IntN(5) == 0 {
		f.regroup()
		return
	}
	for range 1 + f.IntN(3) {
		row := &f.rows[1+f.IntN(len(f.rows)-1)]
		if row.Limits.Hi = oneOf(f.dice, lowestMax, lowestMax, 100, 200, row.Limits.Hi); sensorsMove && f.IntN(3) == 0 {
			row.Station = oneOf(f.dice, f.Inventory.Stations[1:]...).Name
		}
	}
	f.declare(f.rows)
}

func (f *falseTrial) declare(rows []inventory.Sensor) {
	f.publishWhole(testtool.MustGet(inventory.New(slices.Clone(rows), nil)).Following(f.whole), nil, 0)
}

func (f *falseTrial) ask(request api.Request, age time.Duration) {
	request.Explain = !f.unexplained
	f.sendAgain(1+f.IntN(f.Servers), request, age)
	f.reached = append(f.reached, f.Now()+age)
}

func (f *falseTrial) run() error {
	gap := f.between(30*time.Millisecond, 300*time.Millisecond)
	for f.RunUntil(time.Second); f.Now() < falseEnds; f.RunUntil(f.Now() + time.Duration(f.ExpFloat64()*float64(gap))) {
		request := api.Request{Query: "max(load)", Accuracy: api.Within(oneOf(f.dice, 0.0, 0, 10, 1e6)), DeadlineMs: oneOf(f.dice, 200, 1000, 5000)}
		switch f.IntN(4) {
		case 0:
			request.Query, request.Accuracy = overTheLimits, api.Accuracy{}
		case 1, 2:
			request.Query = "sum(load)"
		}
		if f.IntN(10) == 0 {
			request.SampledAfter = "now"
		}
		f.ask(request, time.Duration(oneOf(f.dice, 0, f.IntN(request.DeadlineMs*3/4)))*time.Millisecond)
	}
	f.RunUntil(falseEnds + recovery)
	for range 4 { // The first may only find that an on-demand sensor is back.
		f.ask(api.Request{Query: `sum(load{id!="ticker"})`, Accuracy: api.Within(0), DeadlineMs: 3000}, 0)
		f.RunUntil(f.Now() + 3*time.Second)
	}
	if err := f.judge(); err != nil {
		return err
	}
	if last := f.Records[len(f.Records)-1].Reply; last == nil || last.Status != api.Answer || last.OutOfRange != nil {
		return fmt.Errorf("the healed site gave %+v", last)
	}
	return nil
}

type shownValue struct {
	sensor string
	value  float64
}

func (f *falseTrial) judge() error {
	shownAt := map[shownValue]time.Duration{}
	show := func(v shownValue, at time.Duration) {
		if was, found := shownAt[v]; !found || at < was {
			shownAt[v] = at
		}
	}
	for _, r := range f.Records {
		for i := 0; r.Reply != nil && i < len(r.Reply.Explain); i++ {
			x := &r.Reply.Explain[i]
			// An open bound shows that the limit is false, and every server soon knows that.
			if truth := f.truths[x.Sensor]; x.High > 1e30 && r.Sent > 6*time.Second && truth[r.Sent/time.Second-6] == truth[r.Received/time.Second] && x.Seq > 0 && !f.mayBeOpenForAnEarlier(x.Sensor, truth[:r.Received/time.Second+1]) {
				show(shownValue{x.Sensor, truth[r.Received/time.Second]}, r.Received+100*time.Millisecond)
			}
			// A bound may happen to equal a value that no station has yet told of.
			if at, told := f.told[shownValue{x.Sensor, x.High}]; told && at <= r.Received {
				show(shownValue{x.Sensor, x.High}, r.Received)
			}
		}
	}
	// What is acknowledged is kept, whether or not a reply has shown it. A snapshot's promise is acknowledged too, and tells no value.
	for _, ack := range f.Acks {
		v := shownValue{f.Inventory.List()[ack.Sensor].ID, f.Readings[ack.Sensor].At(ack.Sample)}
		if at, told := f.told[v]; told && at <= ack.At {
			show(v, ack.At)
		}
	}
	for i, r := range f.Records {
		if r.Reply == nil || r.Reply.Reason == api.NoQuorum || r.Reply.Version == 0 {
			continue
		}
		if r.Reply.Verdict == api.No && r.Received < falseBegins && slices.ContainsFunc(f.rows[1:], func(row inventory.Sensor) bool { return f.truths[row.ID][0] > 105 }) {
			return fmt.Errorf("a verdict came before the first reading: sent at %v, got %+v", r.Sent, r.Reply)
		}
		fits := false
		for at := r.Opens(); at <= r.Received && !fits; at += step {
			fits = f.holdsAt(at, &r, f.reached[i], shownAt)
		}
		if !fits {
			return fmt.Errorf("%s, sent at %v and again at %v, is true of no instant until %v under version %d:%s", r.Request.Query, r.Sent, f.reached[i], r.Received, r.Reply.InventoryVersion, f.compare(&r, shownAt))
		}
	}
	return nil
}

// mayBeOpenForAnEarlier reports whether no station has told of the last of a sensor's values, but one has told of an earlier one that may be outside the limits.
func (f *falseTrial) mayBeOpenForAnEarlier(sensor string, values []float64) bool {
	told := func(v float64) bool { return f.told[shownValue{sensor, v}] != 0 }
	return !told(values[len(values)-1]) && slices.ContainsFunc(values, func(v float64) bool { return v > lowestMax && told(v) })
}

// holdsAt reports whether a reply holds all that was true at an instant, and known by the time that its query reached a server.
func (f *falseTrial) holdsAt(at time.Duration, r *check.Record, reached time.Duration, shownAt map[shownValue]time.Duration) bool {
	const drift = 50 * time.Millisecond
	site := append(slices.Clip(f.superseded), f.catalog)[r.Reply.InventoryVersion].Site()
	for _, x := range r.Reply.Explain {
		row, told := site.Sensor(x.Sensor), interval.Interval{Lo: x.Low, Hi: x.High}
		from, to := max(0, at-2*row.Period-drift), max(0, at+drift)
		if x.Sensor == ticker {
			if told.Lo > to.Seconds() || told.Hi < from.Seconds() {
				return false
			}
			continue
		}
		alarmedAt := f.alarms.alarmedAt[x.Sensor]
		misled := row.MaxRate == 1 && (alarmedAt == 0 || alarmedAt >= reached)
		if !misled && !slices.ContainsFunc(f.truths[x.Sensor][from/time.Second:to/time.Second+1], func(v float64) bool {
			when, shown := shownAt[shownValue{x.Sensor, v}]
			return told.Contains(v) || !row.Limits.Contains(v) && (!shown || when >= reached)
		}) {
			return false
		}
	}
	return true
}

func (f *falseTrial) compare(r *check.Record, shownAt map[shownValue]time.Duration) string {
	var text strings.Builder
	for _, x := range r.Reply.Explain {
		if fmt.Fprintf(&text, "\n%s is given as %g to %g", x.Sensor, x.Low, x.High); x.Sensor != ticker {
			truth := f.truths[x.Sensor][r.Sent/time.Second : r.Received/time.Second+1]
			fmt.Fprint(&text, ", and was ", truth)
			for _, v := range slices.Compact(slices.Clone(truth)) {
				if at, shown := shownAt[shownValue{x.Sensor, v}]; shown {
					fmt.Fprintf(&text, "; %g was shown at %v", v, at)
				}
			}
		}
	}
	return text.String()
}
