package planner

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

const (
	ms = time.Millisecond
	// doubt is how long a frame may have been on its way.
	doubt = 2 * ms
)

// meter is a sensor of load from 0 to 100, alone at its station. It takes a sample on each second.
type meter struct {
	// It reads value, and after from the second jumpAt on, if that is not zero. A jump out of its band is pushed.
	value, after float64
	jumpAt       int64
	// It promises to stay from lo to hi.
	lo, hi float64
	// cost is 1, and trip 20 ms, unless they are given. A link may have slowed to actual, of which its station has told.
	cost         float64
	trip, actual time.Duration
	// From the second cutAt on, if that is not zero, nothing is heard of it.
	cutAt int64
	// absent says that its station has never connected.
	absent bool
	read   string
	// live says that it is read on demand from a source, and so has a value at every moment.
	live bool
	// rate is its max_rate, if that is not zero.
	rate float64
	// period is 1 s unless it is given. A meter with another must neither jump nor be cut.
	period time.Duration

	frames  uint64
	reports uint32
}

// within reads 50, and promises to stay within half of that either way.
func within(half float64) meter { return meter{value: 50, lo: 50 - half, hi: 50 + half} }

func (m meter) around(value float64) meter {
	m.value, m.lo, m.hi = value, m.lo+value-m.value, m.hi+value-m.value
	return m
}

func (m meter) costing(cost float64) meter       { m.cost = cost; return m }
func (m meter) away(trip time.Duration) meter    { m.trip = trip; return m }
func (m meter) cut(second int64) meter           { m.cutAt = second; return m }
func (m meter) jumps(at int64, to float64) meter { m.jumpAt, m.after = at, to; return m }

func (m *meter) at(k int64) float64 {
	if m.jumpAt != 0 && k >= m.jumpAt {
		return m.after
	}
	return m.value
}

func (m *meter) isCut(k int64) bool { return m.cutAt != 0 && k >= m.cutAt }

// bench is a planner with a scripted field. It starts at 1.5 s, with every promise vouched for.
type bench struct {
	*Planner
	t      *testing.T
	now    clock.Time
	meters []meter
	events map[clock.Time][]func()
	// The stations vouch unasked for each sample whose number is a multiple of stride.
	stride int64
	cutOff bool
	// deaf stations do not hear a request for a vouch.
	deaf bool

	replies, fallbacks []*api.Reply
	// These are what the planner has asked of the field since the last query.
	probed []int32
	copies int
	asked  int
	needs  []evidence.Need
	noted  []evidence.Asked
	// wanted is the questions that it has left to others to find.
	wanted []string
}

func newBench(t *testing.T, meters ...meter) *bench {
	b := &bench{t: t, meters: meters, now: clock.Time(1500 * ms), stride: 1, events: map[clock.Time][]func(){}}
	var sensors []inventory.Sensor
	for i := range meters {
		m, name := &meters[i], fmt.Sprintf("m%03d", i)
		m.trip = cmp.Or(m.trip, 20*ms)
		m.actual = cmp.Or(m.actual, m.trip)
		sensors = append(sensors, inventory.Sensor{
			ID: name, Station: name, Quantity: "load", Limits: interval.Interval{Hi: 100},
			Period: cmp.Or(m.period, time.Second), MaxRate: cmp.Or(m.rate, math.Inf(1)), Cost: cmp.Or(m.cost, 1), Latency: m.trip, Read: m.read,
		})
		if m.live {
			sensors[i].Read, sensors[i].Source = inventory.OnDemand, "modbus://"+name+"/holding/0?type=float32"
		}
	}
	inv, err := inventory.New(sensors, nil)
	if err != nil {
		t.Fatal(err)
	}
	store, catalog := evidence.NewStore(inv, evidence.LayoutOf(inv)), query.NewCatalog(inv)
	store.Open(b.now)
	b.Planner = New(Config{Out: b, Requests: new(evidence.Requests)}, catalog)
	b.Use(b.now, catalog, store)
	for i := range int32(len(meters)) {
		f := b.report(i, 0, 0, false)
		f.Snapshot, f.Vouch, f.Health = true, &wire.Vouch{Through: b.now}, []wire.Health{{Lag: meters[i].actual / 2}}
		b.hear(i, f)
	}
	b.vouchEvery(1)
	return b
}

func (b *bench) Reply(_ uint64, r *api.Reply, _ clock.Time)    { b.replies = append(b.replies, r) }
func (b *bench) Fallback(_ uint64, r *api.Reply, _ clock.Time) { b.fallbacks = append(b.fallbacks, r) }
func (b *bench) Resolve(text string, _ bool)                   { b.wanted = append(b.wanted, text) }
func (b *bench) Confirm()                                      {}
func (b *bench) Replaced(*evidence.Process, int32)             {}
func (b *bench) Moved(*evidence.Process)                       {}
func (b *bench) Alarm(_, _ string)                             {}

func (b *bench) Frame(clock.Time, *evidence.Process, int32, *wire.Frame, evidence.Outcome) {}

func (b *bench) vouchEvery(stride int64) {
	b.stride = stride
	for i := range int32(len(b.meters)) {
		b.store.NoteLease(b.now.Add(time.Minute), evidence.Lease{Station: i, Every: time.Duration(stride) * time.Second, Patience: 140 * ms})
	}
}

func (b *bench) hear(i int32, f wire.Frame) { b.hearLate(i, f, 0) }

// hearLate takes a frame that was held up on its way, and so tells little of its station's clock.
func (b *bench) hearLate(i int32, f wire.Frame, late time.Duration) {
	if b.meters[i].absent {
		return
	}
	b.meters[i].frames++
	station := b.store.Station(i)
	f.Station, f.Incarnation, f.Seq, f.Digest, f.Sampling = station.Name, 1, b.meters[i].frames, station.WantedDigest, b.now.Add(-doubt/2-late)
	batch := evidence.Batch{Arrivals: []evidence.Arrival{{Process: 1, Move: 1, EchoAge: doubt + late, Frames: []wire.Frame{f}}}}
	b.store.Take(b.now, 1, evidence.Moment{Earliest: b.now, Latest: b.now}, &batch, b)
}

func (b *bench) report(i int32, from, through int64, pushed bool) wire.Frame {
	m := &b.meters[i]
	if m.reports++; m.live {
		since := b.now.Add(-m.actual - cmp.Or(m.period, time.Second))
		return wire.Frame{Reports: []wire.Report{{Seq: m.reports, Sample: since.Sample(wire.LiveSample), Values: []float64{m.at(b.now.Sample(time.Second))}}}}
	}
	shift := m.at(through) - m.value
	r := wire.Report{
		Seq: m.reports, Pushed: pushed, Sample: through, Profile: wire.Profile{Moves: 1, Wander: 0.05},
		Promise: wire.Promise{Number: 2 * m.reports, Start: through, PushUntil: wire.Forever, Lo: m.lo + shift, Hi: m.hi + shift},
	}
	for k := from; k <= through; k++ {
		r.Values = append(r.Values, m.at(k))
	}
	return wire.Frame{Reports: []wire.Report{r}}
}

// vouch speaks for the current sample, and leaves behind a meter that has not been heard.
func (b *bench) vouch(i int32) {
	m, k := &b.meters[i], b.now.Sample(time.Second)
	f := wire.Frame{Vouch: &wire.Vouch{Through: clock.StartOf(k, time.Second)}}
	if heard := b.now.Add(-m.actual / 2).Sample(time.Second); m.isCut(k) {
		f.Vouch.Behind = []wire.Behind{{Through: m.cutAt - 1}}
		if silence := b.now.Sub(clock.StartOf(m.cutAt, time.Second)); silence > time.Second/2 {
			f.Health = []wire.Health{{Lag: m.actual / 2, SilentFor: silence}}
		}
	} else if heard < k {
		f.Vouch.Behind = []wire.Behind{{Through: heard}}
	}
	b.hear(i, f)
}

func (b *bench) after(d time.Duration, do func()) {
	at := b.now.Add(max(d, ms).Truncate(ms))
	b.events[at] = append(b.events[at], do)
}

// step plays one millisecond.
func (b *bench) step() {
	b.now = b.now.Add(ms)
	k := b.now.Sample(time.Second)
	for i := int32(0); b.now == clock.StartOf(k, time.Second) && int(i) < len(b.meters); i++ {
		b.after(b.meters[i].actual/2, func() {
			if m := &b.meters[i]; m.jumpAt == k {
				b.hear(i, b.report(i, k-wire.RecentSamples+1, k, true))
			} else if k%b.stride == 0 {
				b.vouch(i)
			}
		})
	}
	for _, do := range b.events[b.now] {
		do()
	}
	touchedAt := b.now
	if b.cutOff {
		touchedAt = -clock.Never
	}
	b.Tick(b.now, evidence.Instant{At: b.now}, touchedAt)
	b.obey(b.Requests)
	*b.Requests = evidence.Requests{}
}

func (b *bench) obey(requests *evidence.Requests) {
	for _, p := range requests.Probes {
		m := &b.meters[p.Sensor]
		b.copies += int(p.Copies)
		through := max(p.Through, b.now.Add(m.actual/2).Sample(cmp.Or(m.period, time.Second)))
		if b.probed = append(b.probed, p.Sensor); !m.isCut(through) {
			b.after(m.actual, func() { b.hear(p.Sensor, b.report(p.Sensor, p.From, through, false)) })
		}
	}
	for _, v := range requests.Vouches {
		if b.asked++; !b.deaf {
			b.after(doubt, func() { b.vouch(v.SampleGroup) })
		}
	}
	b.needs, b.noted = append(b.needs, requests.Needs...), append(b.noted, requests.Asked...)
}

func (b *bench) runUntil(t time.Duration) {
	for b.now < clock.Time(t) {
		b.step()
	}
}

func request(text string, accuracy float64, deadlineMs int) api.Request {
	return api.Request{Query: text, Accuracy: api.Within(accuracy), DeadlineMs: deadlineMs}
}

// send asks at a time, and leaves 35 ms of the deadline for the way back.
func (b *bench) send(at time.Duration, r api.Request) {
	b.runUntil(at)
	b.probed, b.copies, b.asked, b.needs, b.noted, b.replies = nil, 0, 0, nil, nil, nil
	b.Ask(b.now, 0, Ask{Request: r, Left: time.Duration(r.DeadlineMs-35) * ms}, clock.Never)
}

func (b *bench) await() *api.Reply {
	for b.Pending() > 0 {
		b.step()
	}
	return b.replies[0]
}

// expect asks, and checks the status and which meters were probed. It returns how long the reply took.
func (b *bench) expect(at time.Duration, r api.Request, status api.Status, probed ...int32) time.Duration {
	b.t.Helper()
	b.send(at, r)
	reply := b.await()
	if slices.Sort(b.probed); reply.Status != status || !slices.Equal(b.probed, probed) {
		b.t.Errorf("%s at %v: %s [%g, %g] after probes of %v, want %s after %v", r.Query, at, reply.Status, reply.Low, reply.High, b.probed, status, probed)
	}
	return b.now.Sub(clock.Time(at))
}
