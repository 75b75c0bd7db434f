package feeding

import (
	"slices"
	"time"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/field/hub"
	"halden.example/bracket/internal/field/mqtt"
	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// machine runs the station and its feeders. While it is stopped, so is its clock.
type machine struct {
	stoppedUntil clock.Time
	// truth has the true time of each step of its clock.
	truth []clock.Time
}

func (m *machine) runs(now clock.Time) bool {
	if now >= m.stoppedUntil {
		m.truth = append(m.truth, now)
	}
	return now >= m.stoppedUntil
}

func (m *machine) now() clock.Time { return clock.Time(len(m.truth)) * clock.Time(step) }

// reading is what its clock read at a true time.
func (m *machine) reading(at clock.Time) clock.Time {
	steps, _ := slices.BinarySearch(m.truth, at)
	return min(at, clock.Time(steps+1)*clock.Time(step))
}

// process does what package driver and package feedsocket do, around the same decisions.
type process struct {
	*world
	link        uint64
	host        *station.Host
	sampler     *feed.Sampler
	programs    *feed.Programs
	sensors     [len(stations)][]wire.Spec
	subscribed  [len(stations)][]wire.Spec
	pipes       []*pipe
	inbox       []*wire.Down
	replies     [len(stations)][]*wire.Report
	pausedUntil clock.Time
	nextLook    clock.Time
	hub         *hub.Hub
	// datagrams has come from the device.
	datagrams   [][]byte
	client      *mqtt.Client
	connections []*connection
}

// pipe is one connection. It holds only pipeBytes, so a feeder soon waits for a paused station.
type pipe struct {
	id               uint64
	to               *process
	up, down         []byte
	accepted, closed bool
}

const pipeBytes = 600

func (w *world) startProcess() {
	if w.process != nil {
		w.tracef("the process starts again")
		w.node.LinkDown(w.now, w.link)
	}
	w.link++
	p := &process{world: w, link: w.link}
	p.host = station.NewHost(station.Config{Stations: stations[:], Servers: 1, Driver: p, Uplink: p, Seed: w.Uint64(), Machine: w.sharedMachine})
	p.sampler = feed.NewSampler(feed.Config{Stations: len(stations), Host: tap{p.host, p}, Wait: time.Second, Seed: w.Uint64()})
	p.hub = hub.New(hub.Config{Stations: len(stations), Host: p.host, Seed: w.link, Warn: func(cause error) { w.tracef("%v", cause) }})
	p.host.First = p.sampler.First
	p.programs = feed.NewPrograms(w.machine.now(), p.sampler, outlet{p})
	p.sampler.Ask, p.sampler.AskAgain, w.process = p.programs.Ask, p.programs.AskAgain, p
	p.startClient()
	for _, q := range w.quantities {
		q.come, q.put = nil, nil
	}
	w.node.LinkUp(w.now, w.link)
}

// turn serves the socket, the servers and the timer in any order, since all are ready after a pause.
func (p *process) turn() {
	if p.now < p.pausedUntil {
		return
	}
	now := p.machine.now()
	inputs := []func(clock.Time){p.readPipes, p.readOrders, p.readDatagrams}
	if p.broker != nil {
		inputs[0] = p.readConnections
	}
	for _, i := range p.Perm(3) {
		if inputs[i](now); p.broker != nil {
			p.client.HeedStops(now, p.host.Stops())
			p.client.Tick(now)
			p.sampler.Tick(now, p.client.Heard(now))
		} else {
			p.sampler.Tick(now, p.programs.Heard())
		}
		p.host.Tick(now)
		p.hub.Tick(now)
	}
}

func (p *process) readPipes(now clock.Time) {
	looks := now >= p.nextLook
	for _, c := range p.pipes {
		tell := func(kind feed.EventKind, data []byte) {
			p.programs.Take(now, feed.Event{Kind: kind, Program: c.id, At: now, Data: data})
			p.sampler.Tick(now, p.programs.Heard())
		}
		if !c.accepted {
			c.accepted = true
			tell(feed.Opened, nil)
		}
		hadData := len(c.up) > 0
		for chunk := range slices.Chunk(c.up, 1+p.IntN(200)) {
			tell(feed.Wrote, chunk)
		}
		if c.up = nil; hadData {
			tell(feed.Drained, nil)
		}
		if c.closed {
			tell(feed.Closed, nil)
		} else if looks || hadData {
			tell(feed.Empty, nil)
		}
	}
	p.pipes = slices.DeleteFunc(p.pipes, func(c *pipe) bool { return c.closed })
	if looks {
		p.programs.Take(now, feed.Event{Kind: feed.Listened, At: now})
		p.nextLook = now.Add(feed.LookEvery)
	}
}

func (p *process) readOrders(now clock.Time) {
	for len(p.inbox) > 0 {
		down := p.inbox[0]
		p.inbox = p.inbox[1:]
		p.host.Receive(now, 0, down)
		for station, replies := range p.replies {
			for _, r := range replies {
				p.host.Report(now, station, r)
			}
		}
		clear(p.replies[:])
	}
}

func (p *process) Enrol(station int, sensorList []wire.Spec, kept []int) {
	old := p.sensors[station]
	p.sensors[station], p.replies[station] = sensorList, nil
	p.sampler.Enrol(p.machine.now(), station, sensorList, kept)
	if p.client.Enrol(p.machine.now(), station, p.broker.withFacts(sensorList)); len(sensorList) > 0 {
		p.subscribed[station] = sensorList
	}
	p.hub.Enrol(p.machine.now(), station, sensorList, kept)
	for _, q := range p.quantities {
		is := func(s wire.Spec) bool { return s.ID == q.id }
		if len(sensorList) > 0 && slices.ContainsFunc(old, is) && !slices.ContainsFunc(sensorList, is) {
			q.come = nil
		}
		if !slices.ContainsFunc(slices.Concat(p.subscribed[:]...), is) {
			q.put = nil
		}
	}
}

func (p *process) Command(station int, c *wire.Command) {
	if p.hub.Has(station, c.Sensor) {
		p.hub.Command(p.machine.now(), station, c)
	} else if r := p.sampler.Command(p.machine.now(), station, c); r != nil {
		p.replies[station] = append(p.replies[station], r)
	}
}

func (p *process) Send(_ int, up *wire.Up) {
	link := p.link
	if slices.Contains(p.inbox, nil) {
		return // It has yet to notice that its connection has closed.
	}
	p.after(linkDelay, func() {
		if p == p.process && link == p.link {
			p.node.FromField(p.now, p.now, p.link, up)
		}
	})
}

func (p *process) LastTurn(station int, sensor uint16) clock.Time {
	return p.sampler.LastTurn(station, sensor)
}
func (*process) Sampling(_ int, now clock.Time) clock.Time { return now }
func (*process) Redial(int)                                {}

type outlet struct{ process *process }

func (o outlet) pipe(id uint64) *pipe {
	return o.process.pipes[slices.IndexFunc(o.process.pipes, func(c *pipe) bool { return c.id == id })]
}
func (o outlet) Queued(id uint64) int        { return len(o.pipe(id).down) }
func (o outlet) Send(id uint64, line []byte) { o.pipe(id).down = append(o.pipe(id).down, line...) }
func (outlet) Close(uint64)                  {}

// tap shows each sample to the checks.
type tap struct {
	*station.Host
	process *process
}

func (t tap) Reading(now clock.Time, station int, sensor uint16, k int64, asked clock.Time, age time.Duration, value float64) {
	t.process.checkSample(t.process.quantity(t.process.sensors[station][sensor].ID), asked, age, value)
	t.Host.Reading(now, station, sensor, k, asked, age, value)
}

func (t tap) Read(now clock.Time, station int, r *wire.Report, took time.Duration) {
	q := t.process.quantity(t.process.sensors[station][r.Sensor].ID)
	measured, told := q.told[r.Values[0]]
	if q.samples = append(q.samples, sample{measured, t.process.now, !told}); told {
		t.process.checkOrder(q, measured)
	}
	t.Host.Read(now, station, r, took)
}
