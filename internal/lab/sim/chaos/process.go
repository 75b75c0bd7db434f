package chaos

import (
	"time"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/record"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const redialAfter = 100 * time.Millisecond

// process is a field process, with one connection to each server.
type process struct {
	world   *World
	machine *machine
	field   *sim.Field
	// connections holds nil for a server that it has no connection to.
	connections []*connection
	// inbox waits while the machine is suspended.
	inbox []func(now clock.Time)
	// key is the one in its messages.
	key   uint64
	ended bool
	// reads is those of its when-asked sensors.
	reads map[wiring][]askedRead
}

// connection joins a process to one start of a server.
type connection struct {
	link    uint64
	process *process
	life    *life
	// closed says that the server has noticed its end.
	closed bool
	// The latest message to reach the server's machine left at arrivedFrom, and took so long.
	arrivedFrom, took time.Duration
	// queue waits for the uplink.
	queue []queued
}

func (m *machine) startProcess() *process {
	w := m.world
	p := &process{world: w, machine: m, connections: make([]*connection, len(w.servers))}
	config := sim.Config{
		Inventory: w.Inventory, Truth: w.Readings, Reads: w.Reads, Faults: m.faults, Servers: len(w.servers), Near: w.Centres.nearLinks(m.number), Uplink: p, SensorLink: w.SensorLink,
		Seed: w.Seed + uint64(len(w.processes))<<32, Answered: p.answered,
		Hosts: func(station int) bool { return w.machineOf(station) == m },
	}
	if w.editions != nil {
		config.Wired = w.editions.wired
	}
	if w.SharedMachine && m.number == -1 {
		config.Machine = 1
	}
	if !w.Unacknowledged {
		config.Acknowledged = p.acknowledged
	}
	if !w.Quick {
		config.Intercept = func(host sim.Host) sim.Host {
			if w.Seams.Host != nil {
				host = w.Seams.Host(host)
			}
			return lossyHost{host, w}
		}
	}
	p.field, w.processes = sim.NewField(m.now(), config), append(w.processes, p)
	p.dial()
	return p
}

func (p *process) acknowledged(r record.Report) {
	w := p.world
	r.Acked = w.Now()
	if w.Acks = append(w.Acks, r.Ack()); !w.Quick {
		raise(&w.floor.acknowledged[r.Sensor], report{r.Incarnation, p.key, r.Seq})
	}
}

// end kills the process. The servers learn of that only after a while.
func (p *process) end() {
	p.ended = true
	for server := range p.connections {
		p.hangUp(server, p.world.upTo(2*time.Second))
	}
}

func (p *process) running() bool { return !p.ended && p.machine.suspended == 0 }

func (p *process) tick() {
	if p.running() {
		drain(&p.inbox, p.machine.now())
		p.field.Advance(p.machine.now())
	}
}

func (p *process) receive(server int, down *wire.Down) {
	p.inbox = append(p.inbox, func(now clock.Time) { p.field.Receive(now, server, down) })
}

// dial connects to each server that it lacks a connection to, now and for ever after.
func (p *process) dial() {
	w := p.world
	if p.ended {
		return
	}
	for i, s := range w.servers {
		if c := p.connections[i]; !p.running() || s.life == nil || c != nil && c.life == s.life || w.severed[route{p.machine.number, s.number}] > 0 {
			continue
		}
		p.hangUp(i, 0)
		w.links++
		c := &connection{link: w.links, process: p, life: s.life}
		p.connections[i], c.life.connections[c.link] = c, c
		c.life.host.LinkUp(c.link)
	}
	w.after(redialAfter/2+w.upTo(redialAfter), p.dial)
}

// hangUp drops the connection to a server, which learns of it only after a while.
func (p *process) hangUp(server int, noticedAfter time.Duration) {
	c := p.connections[server]
	if c == nil {
		return
	}
	p.connections[server] = nil
	p.receive(server, nil)
	p.world.after(noticedAfter, func() {
		c.closed = true
		c.life.take(func(*node.Node, clock.Time) { delete(c.life.connections, c.link) })
		c.life.host.LinkDown(c.link)
	})
}

func (p *process) Redial(server int) { p.world.after(0, func() { p.hangUp(server, 0) }) }

func (p *process) Send(server int, up *wire.Up) {
	w, c := p.world, p.connections[server]
	if p.key = up.Process; c == nil {
		return
	}
	w.queueUp(c, p.field.SentBytes(), up)
}

func (c *connection) sendUp(up *wire.Up, sent time.Duration) {
	w := c.process.world
	send(w, route{c.process.machine.number, c.life.number}, &upMessage{up}, func(m *upMessage) {
		up := m.Up
		c.arrivedFrom, c.took = max(c.arrivedFrom, sent), w.Now()-sent
		if w.Seams.Up == nil {
			c.deliver(up)
			return
		}
		w.after(w.Seams.Up(up, c.sendDown), func() { c.deliver(up) })
	})
}

// Received is what TCP would say. A machine acknowledges even while its server is paused.
func (p *process) Received(server int, ago time.Duration) (received bool, trip time.Duration) {
	w, c := p.world, p.connections[server]
	if c == nil {
		return false, 0
	}
	return c.arrivedFrom >= w.Now()-ago-step && w.severed[route{server + 1, p.machine.number}] == 0, 2 * c.took
}

func (c *connection) deliver(up *wire.Up) {
	if !c.closed {
		c.life.host.FromField(whenRead, c.link, up)
	}
}

func (c *connection) sendDown(down *wire.Down) {
	p, server := c.process, c.life.number
	send(p.world, route{server, p.machine.number}, &downMessage{down}, func(m *downMessage) {
		if p.connections[server-1] == c {
			p.receive(server-1, m.Down)
		}
	})
}

// lossyHost loses some of what sensors send to their stations.
type lossyHost struct {
	sim.Host
	world *World
}

func (h lossyHost) Signal(now clock.Time, station int, sensor uint16, s wire.Signal) {
	if !h.world.chance(h.world.Weather.SensorLoss) {
		h.Host.Signal(now, station, sensor, s)
	}
}

func (h lossyHost) Report(now clock.Time, station int, r *wire.Report) {
	if !h.world.chance(h.world.Weather.SensorLoss) {
		h.Host.Report(now, station, r)
	}
}
