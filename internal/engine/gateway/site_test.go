package gateway

import (
	"encoding/binary"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/demand"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/field/sensor"
	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

const period = time.Second

// site is three gateways, each with its store, and real hosts and sensors, in virtual time.
// A message takes a millisecond, through the link's codec. What a gateway receives is stable at once.
type site struct {
	t         *testing.T
	now       clock.Time
	servers   []*server
	processes []*process
	inFlight  []func()
	links     uint64
	alarms    []string
}

type server struct {
	*Gateway
	pending  prospect.Pending
	site     *site
	requests evidence.Requests
	ends     map[uint64]*connection
	dead     bool
}

// connection has the codecs of both its ends. While it is mute either way, messages are lost that way.
type connection struct {
	number                     uint64
	process                    *process
	link                       int
	atProcess, atServer        *wire.Connection
	muteUp, muteDown           bool
	messages, bytes, snapshots int
}

// process hosts stations whose sensors all read what value gives.
type process struct {
	*station.Host
	site        *site
	connections []*connection
	sensors     [][]*sensor.Sensor
	replies     []func()
	value       func(sensor int, k int64) float64
	// local has it read its devices itself. hears, unless it is nil, may change what a station is told.
	local, dead bool
	hears       func(*wire.Down)
	says        func(*wire.Up)
	contests    []bool
	redials     int
}

// centred has every sensor promise a band of width 2.
type centred struct{ demand.Policy }

func (centred) Misses(clock.Time, int32, time.Duration) bool { return true }

func (centred) PrefetchTerms(int32) {}

func (centred) Terms(clock.Time, int32, bool) wire.Terms {
	return wire.Terms{Rule: wire.Centred, Width: 2}
}

// stations names each, with its number of sensors.
type stations map[string]int

func newSite(t *testing.T, listed stations) *site {
	s := &site{t: t, now: clock.Time(period / 2)}
	for number := 1; number <= 3; number++ {
		one := &server{site: s, ends: map[uint64]*connection{}}
		one.Gateway = New(number, 0, &one.requests, clock.NewWitnesses(), one)
		s.servers = append(s.servers, one)
	}
	s.list(listed)
	return s
}

func (s *site) list(listed stations) {
	var sensors []inventory.Sensor
	for name, n := range listed {
		for i := range n {
			sensors = append(sensors, inventory.Sensor{
				ID: fmt.Sprintf("%s%04d", name, i), Station: name, Quantity: "q", Limits: interval.Interval{Hi: 100}, Period: period, MaxRate: math.Inf(1), Cost: 1,
			})
		}
	}
	slices.SortFunc(sensors, func(a, b inventory.Sensor) int { return slices.Compare([]byte(a.ID), []byte(b.ID)) })
	inv := testtool.MustGet(inventory.New(sensors, nil))
	for _, one := range s.servers {
		store, sampleGroups := evidence.NewStore(inv, evidence.LayoutOf(inv)), []int32(nil)
		if one.store == nil {
			store.Open(s.now)
		} else {
			sampleGroups = store.Succeed(s.now, one.store)
		}
		one.pending.Use(store)
		one.Use(s.now, 1, store, centred{}, sampleGroups)
		one.SetState(s.now, true, true)
	}
}

// start runs a process whose sensors read this value, until it has settled.
func (s *site) start(value float64, names ...string) *process {
	p := &process{site: s, connections: make([]*connection, 3), sensors: make([][]*sensor.Sensor, len(names))}
	p.reads(value)
	p.Host = station.NewHost(station.Config{
		Stations: names, Servers: 3, Driver: p, Uplink: p, Seed: uint64(len(s.processes)),
		Contested: func(_ string, displaced bool) { p.contests = append(p.contests, displaced) },
	})
	for link := range p.connections {
		p.dial(link)
	}
	s.processes = append(s.processes, p)
	s.pass(period)
	return p
}

func (s *site) later(do func()) { s.inFlight = append(s.inFlight, do) }

func (s *site) pass(d time.Duration) {
	for end := s.now.Add(d); s.now < end; {
		s.now = s.now.Add(time.Millisecond)
		arriving := s.inFlight
		s.inFlight = nil
		for _, arrive := range arriving {
			arrive()
		}
		for _, p := range s.processes {
			p.tick()
		}
		live, serving := s.live(), []int(nil)
		for _, from := range live {
			serving = append(serving, from.self)
			batch := &evidence.Batch{Arrivals: from.Arrivals(s.now)}
			for _, to := range live {
				to.store.Take(s.now, from.self, evidence.Moment{Earliest: s.now, Latest: s.now}, batch, to)
			}
		}
		for _, one := range live {
			one.Call(s.now, s.now, serving)
			one.Flush(s.now, s.now)
			one.requests = evidence.Requests{}
		}
	}
}

func (s *site) live() []*server {
	return slices.DeleteFunc(slices.Clone(s.servers), func(one *server) bool { return one.dead })
}

func (s *site) store() *evidence.Store { return s.live()[0].store }

func (s *site) station(name string) (index int32, state *evidence.Station) {
	index, _ = s.store().Find(name)
	return index, s.store().Station(index)
}

// probe has every sensor of a station probed for the present sample.
func (s *site) probe(name string) {
	index, _ := s.station(name)
	for _, one := range s.live() {
		for i := one.store.Inventory.Stations[index].First; i < one.store.Inventory.Stations[index].End; i++ {
			if r := (evidence.ProbeRequest{Sensor: i, From: s.now.Sample(period), Through: s.now.Sample(period)}); one.pending.NoteProbe(s.now, r) {
				one.Probe(s.now, r)
			}
		}
	}
	s.pass(10 * time.Millisecond)
}

func (s *site) askVouch(name string) {
	_, state := s.station(name)
	for _, one := range s.live() {
		if r := (evidence.VouchRequest{SampleGroup: state.FirstSampleGroup, Seq: state.Seq, Deadline: period}); one.pending.NoteVouch(s.now, r) {
			one.AskVouch(s.now, r)
		}
	}
	s.pass(10 * time.Millisecond)
}

// bounds is what the servers know of one of a station's sensors at an instant.
func (s *site) bounds(name string, sensor int, at clock.Time) interval.Interval {
	index, state := s.station(name)
	view := s.store().View(state.FirstSampleGroup, evidence.Instant{At: at})
	got, _, _ := view.At(s.store().Inventory.Stations[index].First + int32(sensor))
	return got
}

// expect probes a station, and checks the reading of one sensor.
func (s *site) expect(name string, sensor int, want float64) {
	s.t.Helper()
	if s.probe(name); s.bounds(name, sensor, s.now) != interval.Point(want) {
		s.t.Fatalf("sensor %d of %s is in %v, want %g", sensor, name, s.bounds(name, sensor, s.now), want)
	}
}

// inUse is the link that the first station's frames come through.
func (s *site) inUse() int { return s.store().Station(0).Process.Gateway - 1 }

func afterLength(message []byte) []byte {
	_, n := binary.Uvarint(message)
	return message[n:]
}

func (*server) Confirm()               {}
func (*server) FieldAhead(uint64)      {}
func (s *server) Alarm(_, text string) { s.site.alarms = append(s.site.alarms, text) }

func (s *server) ToField(link uint64, d *wire.Down) {
	c := s.ends[link]
	if c.messages++; c.muteDown {
		return
	}
	message := c.atServer.Down.AppendDown(nil, d)
	c.bytes += len(message)
	s.site.later(func() {
		down, p := testtool.MustGet(c.atProcess.Down.ReadDown(afterLength(message))), c.process
		if p.hears != nil {
			p.hears(down)
		}
		if p.connections[c.link] == c && !p.dead {
			p.Receive(s.site.now, c.link, down)
		}
	})
}

func (p *process) Send(link int, up *wire.Up) {
	c, to := p.connections[link], p.site.servers[link]
	if c.messages++; c.muteUp || to.dead {
		return
	}
	message := c.atProcess.Up.AppendUp(nil, up)
	c.bytes += len(message)
	p.site.later(func() {
		up := testtool.MustGet(c.atServer.Up.ReadUp(afterLength(message)))
		if slices.ContainsFunc(up.Frames, func(f wire.Frame) bool { return f.Snapshot }) {
			c.snapshots++
		}
		if p.says != nil {
			p.says(up)
		}
		to.Receive(p.site.now, p.site.now, c.number, up)
	})
}

func (p *process) dial(link int) {
	p.site.links++
	c, to := &connection{number: p.site.links, process: p, link: link, atProcess: wire.NewConnection(), atServer: wire.NewConnection()}, p.site.servers[link]
	if p.connections[link], to.ends[c.number] = c, c; !to.dead {
		to.LinkUp(p.site.now, c.number)
	}
}

func (p *process) Redial(link int) {
	p.redials++
	p.site.servers[link].LinkDown(p.connections[link].number)
	p.dial(link)
}

func (p *process) stop() {
	p.dead = true
	for link, c := range p.connections {
		p.site.servers[link].LinkDown(c.number)
	}
}

// traffic takes the counts of all its connections.
func (p *process) traffic() (messages, bytes, snapshots int) {
	for _, c := range p.connections {
		messages, bytes, snapshots = messages+c.messages, bytes+c.bytes, snapshots+c.snapshots
		c.messages, c.bytes, c.snapshots = 0, 0, 0
	}
	return messages, bytes, snapshots
}

func (p *process) reads(value float64) { p.value = func(int, int64) float64 { return value } }

func (p *process) tick() {
	now := p.site.now
	if p.dead {
		return
	}
	for _, reply := range p.replies {
		reply()
	}
	p.replies = nil
	for n := 0; n < len(p.sensors) && now%clock.Time(period) == 0; n++ {
		for i, one := range p.sensors[n] {
			k := now.Sample(period)
			if p.local {
				p.Reading(now, n, uint16(i), k, now, 0, p.value(i, k))
			}
			if signal, push := one.Sample(k, p.value(i, k)); push != nil {
				p.Report(now, n, push)
			} else {
				p.Signal(now, n, uint16(i), signal)
			}
		}
	}
	p.Tick(now)
}

func (p *process) Enrol(station int, sensorList []wire.Spec, kept []int) {
	sensors := make([]*sensor.Sensor, len(sensorList))
	for i, spec := range sensorList {
		if sensors[i] = sensor.New(uint16(i), spec); kept[i] >= 0 {
			sensors[i] = p.sensors[station][kept[i]]
		}
	}
	p.sensors[station] = sensors
}

func (p *process) Command(station int, c *wire.Command) {
	if r := p.sensors[station][c.Sensor].Obey(c); r != nil {
		p.replies = append(p.replies, func() { p.Report(p.site.now, station, r) })
	}
}

func (p *process) LastTurn(int, uint16) clock.Time         { return p.site.now }
func (*process) Sampling(_ int, now clock.Time) clock.Time { return now }
