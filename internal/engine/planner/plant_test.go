package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

// plant is a planner with a scripted field of any size. Each station has a clock of its own, vouches once its slowest
// sensor has signalled, passes on pushes, and answers probes.
type plant struct {
	*Planner
	random   *rand.Rand
	now      clock.Time
	stations []plantStation
	sensors  []plantSensor
	events   map[clock.Time][]func()
	// stood is how long the stations' clocks have lately stood still, all together.
	stood time.Duration
	// barrierTakes is how far the confirmed instant is behind.
	barrierTakes time.Duration
	// ticked, unless it is nil, is called after each tick.
	ticked func()
	// timer times the ticks.
	timer func() time.Duration

	replies []*api.Reply
	probes  int
	// These are real times: in the planner, in its longest tick, and in taking frames.
	planning, longestTick, applying time.Duration
}

type plantStation struct {
	// Its sampling clock is so far ahead of the server's.
	ahead, slowest      time.Duration
	incarnation, frames uint64
	// It vouches unasked for one sample in stride.
	stride int64
	cut    bool
	// lost is what its clock has lost, by when.
	lost map[clock.Time]time.Duration
}

// readAt is what its sampling clock read at a time.
func (s *plantStation) readAt(t clock.Time) clock.Time {
	reading := t.Add(s.ahead)
	for when, lost := range s.lost {
		if when > t {
			reading = reading.Add(lost)
		}
	}
	return reading
}

type plantSensor struct {
	value, halfBand float64
	reports         uint32
	silent          bool
}

// utility has stations of 25 sensors, of which 12 are temperatures. Half are wired, and the rest dearer and slower.
func utility(random *rand.Rand, temperatures int) (rows []inventory.Sensor) {
	for i := range temperatures / 12 * 25 {
		row := inventory.Sensor{
			ID: fmt.Sprintf("t%07d", i), Station: fmt.Sprintf("s%05d", i/25), Quantity: "temperature", Limits: interval.Interval{Lo: -40, Hi: 180},
			Period: time.Second, MaxRate: 0.5, Cost: 1, Latency: time.Duration(4+2*random.IntN(6)) * ms,
		}
		if i%25 >= 12 {
			row.Quantity, row.MaxRate = "load", math.Inf(1)
		}
		if link := random.Float64(); link > 0.85 {
			row.Cost, row.Latency = 10, time.Duration(60+2*random.IntN(30))*ms
		} else if link > 0.5 {
			row.Cost, row.Latency = 3, time.Duration(30+2*random.IntN(25))*ms
		}
		rows = append(rows, row)
	}
	return rows
}

// newPlant has run for long enough that every sensor has a promise, and every station has vouched.
func newPlant(random *rand.Rand, rows []inventory.Sensor, config Config) *plant {
	ratings := make([]string, len(rows))
	for i := range ratings {
		ratings[i] = []string{"100", "100", "50", "125", "90", "110", "100"}[i%7]
	}
	inv := testtool.MustGet(inventory.New(rows, map[string][]string{"number:rating": ratings}))
	p := &plant{
		random: random, now: clock.Time(time.Minute), events: map[clock.Time][]func(){}, timer: func() time.Duration { return time.Duration(clock.Now()) },
		stations: make([]plantStation, len(inv.Stations)), sensors: make([]plantSensor, inv.Len()),
	}
	store, catalog := evidence.NewStore(inv, evidence.LayoutOf(inv)), query.NewCatalog(inv)
	store.Open(p.now)
	config.Out, config.Requests = p, new(evidence.Requests)
	p.Planner = New(config, catalog)
	p.Use(p.now, catalog, store)
	for i := range p.sensors {
		p.sensors[i] = plantSensor{value: hundredths(70 + 12*random.NormFloat64()), halfBand: hundredths(0.05 + 0.25*random.Float64())}
	}
	for i := range int32(len(p.stations)) {
		p.stations[i] = plantStation{ahead: time.Duration(random.IntN(100_000)) * ms, stride: 1, lost: map[clock.Time]time.Duration{}}
		p.start(i)
		p.beat(i)
	}
	p.run(2 * time.Second)
	return p
}

func hundredths(v float64) float64 { return math.Round(100*v) / 100 }

func (p *plant) Reply(_ uint64, r *api.Reply, _ clock.Time) { p.replies = append(p.replies, r) }
func (p *plant) Fallback(uint64, *api.Reply, clock.Time)    {}
func (p *plant) Resolve(string, bool)                       {}
func (p *plant) Confirm()                                   {}
func (p *plant) Replaced(*evidence.Process, int32)          {}
func (p *plant) Moved(*evidence.Process)                    {}
func (p *plant) Alarm(_, _ string)                          {}

func (p *plant) Frame(clock.Time, *evidence.Process, int32, *wire.Frame, evidence.Outcome) {}

// start sends the snapshot of a station's next incarnation.
func (p *plant) start(station int32) {
	s, own, f := &p.stations[station], p.store.Inventory.Stations[station], wire.Frame{Snapshot: true}
	s.incarnation, s.frames = s.incarnation+1, 0
	for sensor := own.First; sensor < own.End; sensor++ {
		f.Reports, f.Health = append(f.Reports, p.reportOf(sensor, p.sample(sensor), false)), append(f.Health, p.health(sensor))
		s.slowest = max(s.slowest, p.health(sensor).Lag)
	}
	p.hear(station, f)
	p.vouchEvery(station, s.stride)
}

func (p *plant) vouchEvery(station int32, stride int64) {
	p.stations[station].stride = stride
	p.store.NoteLease(p.now.Add(24*time.Hour), evidence.Lease{Station: station, Every: time.Duration(stride) * time.Second, Patience: 140 * ms})
}

// beat has a station speak after its next second, and after each from then on. One sensor in 50 pushes each time.
func (p *plant) beat(station int32) {
	s, own := &p.stations[station], p.store.Inventory.Stations[station]
	next := p.now.Add(s.ahead).Sample(time.Second) + 1
	p.after(clock.StartOf(next, time.Second).Sub(p.now.Add(s.ahead))+s.slowest+doubt, func() {
		var f wire.Frame
		for sensor := own.First + p.random.Int32N(50); sensor < own.End; sensor += 50 {
			if one := &p.sensors[sensor]; !one.silent {
				one.value = hundredths(one.value + 0.2*(p.random.Float64()-0.5))
				f.Reports = append(f.Reports, p.reportOf(sensor, p.sample(sensor), true))
			}
		}
		if next%s.stride == 0 {
			f.Vouch = p.vouch(station)
		}
		if f.Vouch != nil || f.Reports != nil {
			p.hear(station, f)
		}
		p.beat(station)
	})
}

// clockOf is what a station's clock read when the frame left that arrives now.
func (p *plant) clockOf(station int32) clock.Time {
	return p.now.Add(p.stations[station].ahead - doubt/2)
}

func (p *plant) sample(sensor int32) int64 {
	return p.clockOf(p.store.StationOf(sensor)).Sample(p.store.Inventory.List()[sensor].Period)
}

func (p *plant) place(sensor int32) uint16 {
	return uint16(sensor - p.store.Inventory.Stations[p.store.StationOf(sensor)].First)
}

func (p *plant) health(sensor int32) wire.Health {
	return wire.Health{Sensor: p.place(sensor), Lag: p.store.Inventory.List()[sensor].Latency / 2}
}

func (p *plant) reportOf(sensor int32, from int64, pushed bool) wire.Report {
	s, k := &p.sensors[sensor], p.sample(sensor)
	s.reports++
	r := wire.Report{
		Sensor: p.place(sensor), Seq: s.reports, Pushed: pushed, Sample: k, Profile: wire.Profile{Moves: 1, Wander: 0.05},
		Promise: wire.Promise{Number: 2 * s.reports, Start: k, PushUntil: wire.Forever, Lo: hundredths(s.value - s.halfBand), Hi: hundredths(s.value + s.halfBand)},
	}
	for range 1 + min(max(0, k-from), wire.RecentSamples) {
		r.Values = append(r.Values, s.value)
	}
	return r
}

func (p *plant) vouch(station int32) *wire.Vouch {
	v, own := &wire.Vouch{Through: p.clockOf(station)}, p.store.Inventory.Stations[station]
	for sensor := own.First; sensor < own.End; sensor++ {
		if p.sensors[sensor].silent {
			v.Behind = append(v.Behind, wire.Behind{Sensor: p.place(sensor)})
		}
	}
	return v
}

// silence has a sensor's station tell that it is silent, or that it is back.
func (p *plant) silence(sensor int32, silent bool) {
	health := p.health(sensor)
	if p.sensors[sensor].silent = silent; silent {
		health.SilentFor = evidence.Overdue
	}
	p.hear(p.store.StationOf(sensor), wire.Frame{Health: []wire.Health{health}})
}

func (p *plant) hear(station int32, f wire.Frame) {
	s, known := &p.stations[station], p.store.Station(station)
	if s.cut {
		return
	}
	s.frames++
	f.Station, f.Incarnation, f.Seq, f.Digest, f.Sampling = known.Name, s.incarnation, s.frames, known.WantedDigest, p.clockOf(station)
	batch := evidence.Batch{Arrivals: []evidence.Arrival{{Process: 1, Move: 1, EchoAge: doubt, Frames: []wire.Frame{f}}}}
	began := time.Now()
	p.store.Take(p.now, 1, evidence.Moment{Earliest: p.now, Latest: p.now}, &batch, p)
	p.applying += time.Since(began)
}

func (p *plant) after(d time.Duration, do func()) {
	at := p.now.Add(max(d, ms).Truncate(ms))
	p.events[at] = append(p.events[at], do)
}

// ask finds the question's sensors first, as a server does before its planner hears of a query.
func (p *plant) ask(r api.Request) {
	ask := Ask{Request: r, Left: time.Duration(r.DeadlineMs-35) * ms}
	testtool.MustGet(ask.Resolve(p.catalog))
	began := time.Now()
	p.Ask(p.now, 0, ask, clock.Never)
	p.planning += time.Since(began)
}

// run ticks the planner every other millisecond, and again at once while it is behind.
func (p *plant) run(d time.Duration) {
	for behind, until := false, p.now.Add(d); p.now < until; {
		p.now = p.now.Add(ms)
		for _, do := range p.events[p.now] {
			do()
		}
		if delete(p.events, p.now); behind || p.now.Sample(ms)%2 == 0 {
			behind = p.tick()
		}
	}
}

func (p *plant) tick() (behind bool) {
	began := p.timer()
	behind = p.Tick(p.now, evidence.Instant{At: p.now.Add(-p.barrierTakes)}, p.now)
	took := p.timer() - began
	p.planning, p.longestTick = p.planning+took, max(p.longestTick, took)
	for _, probe := range p.Requests.Probes {
		if p.probes++; !p.sensors[probe.Sensor].silent {
			p.after(probe.Wait+p.store.Inventory.List()[probe.Sensor].Latency, func() {
				p.hear(p.store.StationOf(probe.Sensor), wire.Frame{Reports: []wire.Report{p.reportOf(probe.Sensor, probe.From, false)}})
			})
		}
	}
	for _, v := range p.Requests.Vouches {
		station := p.store.SampleGroup(v.SampleGroup).Station
		p.after(doubt, func() { p.hear(station, wire.Frame{Vouch: p.vouch(station)}) })
	}
	if p.ticked != nil {
		p.ticked()
	}
	*p.Requests = evidence.Requests{}
	return behind
}
