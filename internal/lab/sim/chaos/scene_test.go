package chaos

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"math"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/demand"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
)

// meter is a sensor of load from 0 to 100, which samples once a second, phase after the second.
type meter struct {
	id, station string
	// reads gives the reading at each second, and truth the true value if that differs.
	reads, truth func(second int) float64
	outOfService string
	phase        time.Duration
	// timed, unless it is nil, has its station read it as a real device.
	timed sim.Reads
	// declare, unless it is nil, changes its row of the inventory.
	declare func(*inventory.Sensor)
}

func steady(value float64) func(int) float64 { return func(int) float64 { return value } }

// turns reads before until the given second, and after from then on.
func turns(before float64, at int, after float64) func(int) float64 {
	return func(second int) float64 {
		if second < at {
			return before
		}
		return after
	}
}

// loneMeters are each at a station of their own. Their samples are spread over the first part of each second.
func loneMeters(n int, spread time.Duration, reads func(i, second int) float64) (meters []meter) {
	for i := range n {
		meters = append(meters, meter{
			id: fmt.Sprint("m", i), station: fmt.Sprint("s", i), phase: time.Duration(i) * spread / time.Duration(n),
			reads: func(second int) float64 { return reads(i, second) },
		})
	}
	return meters
}

func twenty(_, _ int) float64 { return 20 }

// jumping readings change every second, and stay below the bound.
func jumping(bound int) func(i, second int) float64 {
	return func(i, second int) float64 { return float64(second * (7 + i) % bound) }
}

const sceneSeconds = 200

// scene is three servers and a few meters, with the words that the scenarios are written in.
// At the end of the test every reply is checked against the five promises.
type scene struct {
	*World
	t *testing.T
}

// newScene gives each station a field process of its own.
func newScene(t *testing.T, meters ...meter) scene { return sceneOf(t, len(meters), meters...) }

func sceneOf(t *testing.T, mostProcesses int, meters ...meter) scene {
	return seededScene(t, *firstSeed, mostProcesses, meters...)
}

func seededScene(t *testing.T, seed uint64, mostProcesses int, meters ...meter) scene {
	return sceneWith(t, seed, 3, mostProcesses, meters)
}

// loneScene has one server.
func loneScene(t *testing.T, mostProcesses int, meters ...meter) scene {
	return sceneWith(t, *firstSeed, 1, mostProcesses, meters)
}

func sceneWith(t *testing.T, seed uint64, servers, mostProcesses int, meters []meter, changes ...func(*Site)) scene {
	var sensors []inventory.Sensor
	for _, m := range meters {
		sensors = append(sensors, inventory.Sensor{
			ID: m.id, Station: m.station, Quantity: "load", Limits: interval.Interval{Hi: 100},
			Period: time.Second, MaxRate: math.Inf(1), Cost: 1, Latency: 20 * time.Millisecond, OutOfService: m.outOfService,
		})
		if m.declare != nil {
			m.declare(&sensors[len(sensors)-1])
		}
	}
	v, err := inventory.New(sensors, nil)
	if err != nil {
		t.Fatal(err)
	}
	site := Site{
		Trace: sceneTrace(t), Seed: seed, Servers: servers, Drifting: true, Policy: demand.Names()[0], Inventory: v, Processes: min(mostProcesses, len(v.Stations)),
		Readings: make([]workload.Series, len(meters)), Truth: make([]workload.Series, len(meters)), Reads: make([]sim.Reads, len(meters)),
	}
	for _, m := range meters {
		if m.truth == nil {
			m.truth = m.reads
		}
		i, _ := v.Find(m.id)
		site.Readings[i].Phase, site.Truth[i].Phase, site.Reads[i] = m.phase, m.phase, m.timed
		for second := range sceneSeconds {
			site.Readings[i].Values = append(site.Readings[i].Values, m.reads(second))
			site.Truth[i].Values = append(site.Truth[i].Values, m.truth(second))
		}
	}
	for _, change := range changes {
		change(&site)
	}
	s := scene{NewWorld(site), t}
	t.Cleanup(func() {
		if _, err := s.Judge(); err != nil {
			t.Error(err)
		}
	})
	s.RunUntil(2 * time.Second)
	return s
}

// ask waits for an explained reply, with a deadline of 500 ms.
func (s scene) ask(query string, accuracy float64) *api.Reply {
	s.t.Helper()
	return s.request(api.Request{Query: query, Accuracy: api.Within(accuracy)})
}

func (s scene) request(r api.Request) *api.Reply {
	s.t.Helper()
	return s.requestAs(Client{Name: "client"}, r)
}

func (s scene) requestAs(client Client, r api.Request) *api.Reply {
	s.t.Helper()
	r.DeadlineMs, r.Explain = cmp.Or(r.DeadlineMs, 500), true
	ticket := s.SendAs(client, 1+s.random.IntN(s.Servers), r)
	for end := s.Now() + time.Duration(r.DeadlineMs)*time.Millisecond; s.Record(ticket).Reply == nil; s.RunUntil(s.Now() + step) {
		if s.Now() > end {
			s.t.Fatalf("at %v: no reply to %s", s.Now(), r.Query)
		}
	}
	return s.Record(ticket).Reply
}

// keepAsking asks ten times a second until the given second, and expects the status each time.
func (s scene) keepAsking(query string, accuracy float64, until float64, want api.Status) (last *api.Reply) {
	s.t.Helper()
	for s.Now().Seconds() < until {
		if last = s.ask(query, accuracy); last.Status != want {
			s.t.Fatalf("at %v: %s gave %+v, want %s", s.Now(), query, last, want)
		}
		s.wait(0.1)
	}
	return last
}

func (s scene) wait(seconds float64) {
	s.RunUntil(s.Now() + time.Duration(seconds*float64(time.Second)))
}

// spent is the field cost so far.
func (s scene) spent() float64 {
	totals := s.Totals()
	return totals.FieldCost()
}

// strike begins a fault now.
func (s scene) strike(seconds float64, f workload.Fault) {
	f.At, f.For = s.Now(), time.Duration(seconds*float64(time.Second))
	s.Inject(f)
}

// expectSensor checks that a reply held a sensor to an interval with at least these ends, and at most this width.
func (s scene) expectSensor(reply *api.Reply, id string, low, high, width float64) {
	s.t.Helper()
	for _, e := range reply.Explain {
		if e.Sensor == id && e.Low <= low && e.High >= high && e.High-e.Low <= width {
			return
		}
	}
	s.t.Errorf("at %v: want %s to cover [%g, %g] within a width of %g, in %+v", s.Now(), id, low, high, width, reply.Explain)
}

func (s scene) expectAtLimits(reply *api.Reply, id string) {
	s.t.Helper()
	s.expectSensor(reply, id, 0, 100, 100)
}

var traced = flag.Bool("trace-scenes", false, "trace every fault and reply of the scenarios")

func sceneTrace(t *testing.T) io.Writer {
	if !*traced {
		return nil
	}
	return t.Output()
}
