package planner

import (
	"cmp"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstSeed = flag.Uint64("seed", 0, "the first seed")
	twinSeeds = flag.Uint64("twins", testtool.Sample(8), "how many fields the reader is compared with its slow twin on")
)

// slowRead is the reader's twin. It asks the store about each sensor in turn, and keeps nothing.
func slowRead(store *evidence.Store, now clock.Time, r *round, members []int32) (total partTally, unsettled []int32) {
	a := r.lane.Arithmetic
	total.Tally = a.Empty()
	for _, sensor := range members {
		var s prospect.Setting
		s.Set(store, now, r.outlook(), store.Sensor(sensor).SampleGroup)
		have, basis, sample := s.Dated(sensor)
		if s.SampleGroup.Fed {
			total.SampledAt = min(total.SampledAt, s.OldestMeasurement([]int32{sensor}))
		} else {
			total.SampledAt = min(total.SampledAt, s.View.TakenAt(sample))
		}
		term, status := a.Term(sensor, have), prospect.Status{}
		if term.Lo != term.Hi {
			status, unsettled = s.Status(sensor, have, basis), append(unsettled, sensor)
		}
		if a.Question.Aggregate != query.Count {
			total.Magnitude += max(term.Hi, -term.Lo)
		}
		total.include(a, now, sensor, term, &status)
	}
	return total, unsettled
}

// motley has stations of all sizes, with several periods, and sensors with and without rates and deadbands.
func motley(random *rand.Rand, stations int) (rows []inventory.Sensor) {
	for station := range stations {
		period, fed := []time.Duration{time.Second, time.Second, time.Second / 2, 3 * time.Second}[random.IntN(4)], random.IntN(8) == 0
		for range 1 + random.IntN(1<<random.IntN(7)) {
			row := inventory.Sensor{
				ID: fmt.Sprintf("t%07d", len(rows)), Station: fmt.Sprintf("s%05d", station), Quantity: "temperature", Limits: interval.Interval{Lo: -40, Hi: 180},
				Period: period, MaxRate: []float64{0.5, 0.5, 0.3, 0.1}[random.IntN(4)], Cost: float64(1 + random.IntN(9)), Latency: time.Duration(4+2*random.IntN(40)) * ms,
			}
			switch random.IntN(40) {
			case 0:
				row.MaxRate = math.Inf(1)
			case 1:
				row.Latency = 400 * ms
			case 2, 3, 4, 5:
				row.Quantity = "load"
			}
			if fed {
				row.Source = fmt.Sprintf("feed://%s?deadband=0.2", row.ID)
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// disturb does one of the things that can change what is known of a sensor, or of a clock.
func (p *plant) disturb() {
	sensor := p.random.Int32N(int32(len(p.sensors)))
	station, lasts := p.store.StationOf(sensor), time.Duration(p.random.IntN(7000))*ms
	s, health := &p.stations[station], p.health(sensor)
	read := func(value float64) {
		p.sensors[sensor].value = value
		p.hear(station, wire.Frame{Reports: []wire.Report{p.reportOf(sensor, p.sample(sensor), true)}})
	}
	usual := hundredths(70 + 12*p.random.NormFloat64())
	switch p.random.IntN(14) {
	case 0:
		p.silence(sensor, true)
		p.after(lasts, func() { p.silence(sensor, false) })
	case 1:
		s.cut = true
		p.after(lasts, func() { s.cut = false })
	case 2:
		read([]float64{math.NaN(), 500}[p.random.IntN(2)])
		p.after(lasts, func() { read(usual) })
	case 3: // A jump, which is excused in the end.
		health.RateDoubted = true
		p.hear(station, wire.Frame{Health: []wire.Health{health}})
		read(usual)
		health.JumpExcused = true
		p.after(lasts/4, func() { p.hear(station, wire.Frame{Health: []wire.Health{health}}) })
		p.after(lasts, func() { p.silence(sensor, false) })
	case 4:
		p.start(station)
	case 5: // The station's clock has stood still.
		s.ahead, p.stood = s.ahead-lasts/10, p.stood+lasts/10
		s.lost[p.now] += lasts / 10
		p.after(20*time.Second, func() { p.stood -= lasts / 10 })
	case 6: // The server's may have.
		p.store.ClockLost(clock.Loss{At: p.now, Most: lasts / 200})
	case 7:
		late := time.Duration(p.random.IntN(200)) * ms
		p.hear(station, wire.Frame{Timings: []wire.Timing{{Sensor: health.Sensor, Lateness: wire.Lateness{Late: late, Before: late}}}})
	case 8:
		health.Lag = lasts.Truncate(20*ms) / 20
		p.hear(station, wire.Frame{Health: []wire.Health{health}})
	case 9, 10, 11:
		p.vouchEvery(station, 1+p.random.Int64N(evidence.MaxStride+1))
	default:
		p.Prober.probe(p.now, p.now, sensor)
	}
}

// someQuestion often has its threshold at the very end of a band, or a whole number of steps from it.
func (p *plant) someQuestion() string {
	s := &p.sensors[p.random.IntN(len(p.sensors))]
	cut := []float64{s.value, s.value + s.halfBand, s.value - s.halfBand, s.value + s.halfBand + 0.5, 70, 200*p.random.Float64() - 30}[p.random.IntN(6)]
	if cut = hundredths(cut); math.IsNaN(cut) {
		cut = 95
	}
	switch kind := p.random.IntN(10); kind {
	case 0, 1, 2:
		return []string{"sum", "min", "max"}[kind] + "(temperature)"
	case 3:
		return fmt.Sprintf("count(temperature < %g or > %g)", cut-10, cut)
	default:
		return fmt.Sprintf("count(temperature %s %g)", []string{">", ">=", "<", "<="}[p.random.IntN(4)], cut)
	}
}

// someRound has been read, and has no query.
func (p *plant) someRound(text string) (*round, *group) {
	r, g := p.unreadRound(text)
	p.reader.readAll(p.now, r, g)
	return r, g
}

func (p *plant) unreadRound(text string) (*round, *group) {
	q := testtool.MustGet(p.catalog.Resolve(text, false))
	l, set := &lane{Arithmetic: tally.ArithmeticOf(q), deadline: 100 * ms << p.random.IntN(5)}, p.reader.layoutOf(p.now, q.Sets[0])
	p.reader.extend(set, len(set.members))
	r := &round{
		lane: l, replyBy: p.now.Add(l.deadline), lastReplyBy: p.now.Add(l.deadline), groups: []group{{layout: set, memory: p.reader.memoryOf(p.now, set, q)}},
		instant: evidence.Instant{At: p.now.Add(-time.Duration(p.random.IntN(30<<p.random.IntN(4))) * ms), Hidden: time.Duration(p.random.IntN(3)) * 10 * ms},
	}
	return r, &r.groups[0]
}

// someQuestionOfRatings has the same thresholds for the sensors whose rating is 100.
func (p *plant) someQuestionOfRatings() string {
	text, times := p.someQuestion(), " * rating"
	if !strings.HasPrefix(text, "count") || p.random.IntN(2) == 0 {
		text, times = strings.Replace(text, "temperature", "temperature / rating", 1), ""
	}
	return regexp.MustCompile(`-?[\d.]+`).ReplaceAllStringFunc(text, func(limit string) string {
		return fmt.Sprintf("%.4f%s", cmp.Or(testtool.MustGet(strconv.ParseFloat(limit, 64)), 1)/100, times)
	})
}

func TestReaderAgreesWithItsSlowTwin(t *testing.T) { compareOnManyFields(t, (*plant).someQuestion) }

func TestReaderAgreesWithItsSlowTwinAboutEachSensorsOwnNumbers(t *testing.T) {
	compareOnManyFields(t, (*plant).someQuestionOfRatings)
}

func compareOnManyFields(t *testing.T, someQuestion func(*plant) string) {
	for seed := *firstSeed; seed < *firstSeed+*twinSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			testtool.Must(t, compareOnField(seed, someQuestion))
		})
	}
}

// None of these makes a reply false, as truesample_test.go checks of the first. A remembered part keeps the bounds on its station's clock from when it was read,
// and a vouch that is not asked for can only widen a reply.
func TestFieldsOnWhichTheReaderIsExpectedToDifferFromItsTwin(t *testing.T) {
	for name, c := range map[string]struct {
		seed     uint64
		question func(*plant) string
		says     string
	}{
		"it proves more at a boundary": {22, (*plant).someQuestionOfRatings, "sum(temperature / rating) at {At:82903000000 "},
		"it asks for no vouch":         {71, (*plant).someQuestionOfRatings, "not told of a vouch"},
		"it overstates an age":         {201, (*plant).someQuestion, "max(temperature) at {At:63272000000 "},
	} {
		if err := compareOnField(c.seed, c.question); err == nil {
			t.Errorf("seed %d, where %s, now agrees: expect that from now on", c.seed, name)
		} else if !strings.Contains(err.Error(), c.says) {
			t.Errorf("seed %d, where %s, now differs in a way that has not been traced: %v", c.seed, name, err)
		}
	}
}

func compareOnField(seed uint64, someQuestion func(*plant) string) error {
	var taken shortCuts
	err := onField(seed, someQuestion, func(p *plant, told toldNeeds, text string) error { return compareWithTwin(p, told, &taken, text) })
	if err == nil && (taken.indexed == 0 || taken.recalled == 0 || taken.all <= taken.indexed+taken.recalled) {
		return fmt.Errorf("of %d short cuts, %d came from the index and %d were recalled", taken.all, taken.indexed, taken.recalled)
	}
	return err
}

// onField checks many questions while a field is disturbed, until one fails.
func onField(seed uint64, someQuestion func(*plant) string, check func(p *plant, told toldNeeds, text string) error) error {
	random := rand.New(rand.NewPCG(seed, 7))
	p, told := newPlant(random, motley(random, 20), Config{}), toldNeeds{}
	p.ticked = func() { told.add(p.Requests) }
	// Where questions are rare, few stations are asked to vouch for every sample.
	gap := 2 << (seed % 4 * 2)
	for range 1500 {
		if p.run(time.Duration(random.IntN(gap)) * ms); random.IntN(15) == 0 {
			p.disturb()
		}
		if random.IntN(150) == 0 {
			p.ask(request(someQuestion(p), float64(random.IntN(100)), 1000))
		}
		if err := check(p, told, someQuestion(p)); err != nil {
			return err
		}
	}
	return nil
}

// shortCuts counts the parts that were not read sensor by sensor. Those that were neither indexed nor recalled were read quickly.
type shortCuts struct {
	readCounter
	all, indexed, recalled int
}

func (c *shortCuts) Joined(tally.Arithmetic, evidence.View, []int32, interval.Interval) { c.all++ }

func (c *shortCuts) read(p *plant, r *round, g *group) {
	if trial := *g; g.memory.index != nil {
		c.indexed += len(g.parts) - len(p.reader.count(p.now, r, &trial, nil))
	} else {
		c.recalled += len(g.parts) - len(p.reader.unrecalled(p.now, r, &trial, p.reader.indexes[:len(g.parts)]))
	}
	r.witness = c
	p.reader.readAll(p.now, r, g)
}

func compareWithTwin(p *plant, told toldNeeds, taken *shortCuts, text string) error {
	r, g := p.unreadRound(text)
	taken.read(p, r, g)
	return agreesWithTwin(p, told, r, g, text)
}

func agreesWithTwin(p *plant, told toldNeeds, r *round, g *group, text string) error {
	want, wantUnsettled := slowRead(p.store, p.now, r, g.members)
	var unsettled []int32
	for _, some := range unsettledParts(nil, g) {
		for i, sensor := range g.members[g.parts[some.part].first:g.parts[some.part].end] {
			if some.members>>i&1 == 1 {
				unsettled = append(unsettled, sensor)
			}
		}
	}
	if slices.Sort(unsettled); !sameTally(g.total.Tally, want.Tally, min(p.stood, 700*ms)) || !slices.Equal(unsettled, wantUnsettled) {
		return fmt.Errorf("%s at %+v:\n got %+v with %v unsettled,\nwant %+v with %v", text, r.instant, g.total.Tally, unsettled, want.Tally, wantUnsettled)
	}
	told.add(p.Requests)
	noted := slices.Clone(p.reader.needs)
	clear(p.reader.needs)
	for part := range int32(len(g.parts)) {
		p.reader.tallyPart(p.now, r, g, part, new(partTally))
	}
	if copy(p.reader.needs, noted); told.add(p.Requests) {
		return fmt.Errorf("%s at %+v: the gateways were not told of a vouch that it needs", text, r.instant)
	}
	return nil
}

// sameTally allows for the order of additions, and for times that come from different round trips.
// A short cut may date a sample as it was known before its station's clock was found to have stood still.
func sameTally(got, want tally.Tally, stood time.Duration) bool {
	near := func(x, y float64) bool { return x == y || math.Abs(x-y) <= 1e-12*max(1e3, want.Magnitude) }
	older := want.SampledAt.Sub(got.SampledAt)
	same := near(got.Hoped, want.Hoped) && near(got.Magnitude, want.Magnitude) && -100*ms < older && older < max(time.Second/2, 100*ms+stood)
	for _, pair := range [][2]*interval.Interval{
		{&got.Proven, &want.Proven}, {&got.Blocked, &want.Blocked}, {&got.Awaited, &want.Awaited}, {&got.Expected, &want.Expected}, {&got.Straddled, &want.Straddled},
	} {
		same, *pair[0] = same && near(pair[0].Lo, pair[1].Lo) && near(pair[0].Hi, pair[1].Hi), *pair[1]
	}
	got.Hoped, got.SampledAt, got.Magnitude = want.Hoped, want.SampledAt, want.Magnitude
	return same && got == want
}

// toldNeeds is the most that the gateways have been told is needed of each sample group and sample.
type toldNeeds map[[2]int64]evidence.Need

func (told toldNeeds) add(requests *evidence.Requests) (news bool) {
	for _, need := range requests.Needs {
		key := [2]int64{int64(need.SampleGroup), need.Sample}
		if last, found := told[key]; found {
			need.Stride, need.Deadline = min(need.Stride, last.Stride), min(need.Deadline, last.Deadline)
		}
		news, told[key] = news || need != told[key], need
	}
	requests.Needs = nil
	return news
}

func TestSumsThatShareSubtotalsAgreeWithTheSlowTwin(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 7))
	p, told := newPlant(random, motley(random, 3*manyParts/2), Config{}), toldNeeds{}
	p.ticked = func() { told.add(p.Requests) }
	p.run(4 * time.Second)
	for range 300 {
		p.run(time.Duration(random.IntN(20)) * ms)
		p.disturb()
		// The sets differ in about a tenth of their sensors, so many parts do too.
		text := fmt.Sprintf(`%s(temperature{id!~".*%d[0-4]|t%07d"})`, []string{"sum", "avg", "max"}[random.IntN(3)], random.IntN(5), random.IntN(len(p.sensors)))
		testtool.Must(t, compareWithTwin(p, told, new(shortCuts), text))
	}
	if !slices.ContainsFunc(p.reader.subtotals.sums.bySampleGroup, func(s summedPart) bool { return s.of != 0 }) {
		t.Error("no subtotal was kept")
	}
	if !slices.ContainsFunc(p.reader.subtotals.awaited, func(a *awaitedPart) bool { return a != nil && a.Coming > 0 }) {
		t.Error("no tally of an awaited part was kept")
	}
}
