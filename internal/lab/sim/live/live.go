// Package live runs a simulated field in real time, over real connections to the servers.
package live

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/fieldlink"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/record"
	"halden.example/bracket/internal/wire"
)

// leastSleep gathers the signals and messages of a moment. Waking for each would take more of the machine than the servers do.
const leastSleep = 2 * time.Millisecond

// flushEvery is how far the record may lag, should the process be killed.
const flushEvery = 100 * time.Millisecond

// Process is one part of a simulated field. It plays one or more field processes, each with its own links.
// They share one loop, because waking a program costs several times what a few milliseconds of simulation do.
type Process struct {
	inventory *inventory.Inventory
	servers   int
	links     *fieldlink.Links
	record    *record.Writer
	// start is the workload's time zero on this process's clock.
	start clock.Time
	// wake ends the loop's sleep early.
	wake chan struct{}

	mu     sync.Mutex
	fields []*sim.Field
	// due is when each field must next be advanced.
	due    []clock.Time
	behind sim.Behind
}

// New makes a field for each configuration, whose workload begins at start. links has the servers once for each of them.
// Unless recordPath is empty, it notes acknowledged reports in that file.
func New(configs []sim.Config, links *fieldlink.Links, start time.Time, recordPath string) (*Process, error) {
	p := &Process{
		inventory: configs[0].Inventory, servers: configs[0].Servers, links: links, start: clock.FromWall(start), wake: make(chan struct{}, 1),
	}
	var acknowledged func(record.Report)
	if recordPath != "" {
		var err error
		if p.record, err = record.Create(recordPath); err != nil {
			return nil, err
		}
		acknowledged = p.record.Add
	}
	for i, c := range configs {
		c.Uplink, c.Acknowledged, c.Unsized = uplink{links, i * p.servers}, acknowledged, true
		c.Seed ^= rand.Uint64() // A process that is started again must not have the same key.
		p.fields, p.due = append(p.fields, sim.NewField(p.now(), c)), append(p.due, p.now())
	}
	return p, nil
}

// uplink is one field's links, which begin at first.
type uplink struct {
	links *fieldlink.Links
	first int
}

func (u uplink) Send(server int, up *wire.Up) { u.links.Send(u.first+server, up) }
func (u uplink) Redial(server int)            { u.links.Redial(u.first + server) }

func (p *Process) now() clock.Time { return clock.Now() - p.start }

// Run plays the field until ctx ends. It sleeps whenever nothing is due.
func (p *Process) Run(ctx context.Context) (err error) {
	var flush <-chan time.Time
	if p.record != nil {
		flush = time.Tick(flushEvery)
		defer func() { err = errors.Join(err, p.record.Close()) }()
	}
	timer := time.NewTimer(0)
	for {
		var next clock.Time
		select {
		case <-ctx.Done():
			return nil
		case <-flush:
			if err := p.record.Flush(); err != nil {
				return err
			}
			continue
		case in := <-p.links.Inbox():
			next = p.step(&in)
		case <-timer.C:
			next = p.step(nil)
		case <-p.wake:
			next = p.step(nil)
		}
		time.Sleep(leastSleep)
		timer.Reset(next.Sub(p.now()))
	}
}

// step takes a message and all that wait behind it as one batch.
func (p *Process) step(first *fieldlink.Incoming) (next clock.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if first != nil {
		p.receive(*first)
		for range len(p.links.Inbox()) {
			p.receive(<-p.links.Inbox())
		}
	}
	wasDue := slices.Min(p.due)
	for i, field := range p.fields {
		if now := p.now(); p.due[i] <= now {
			p.due[i] = field.Advance(now)
		}
	}
	p.behind.Add(p.now().Sub(wasDue))
	return slices.Min(p.due)
}

func (p *Process) receive(in fieldlink.Incoming) {
	i, now := in.Server/p.servers, p.now()
	p.fields[i].Receive(now, in.Server%p.servers, in.Down)
	p.due[i] = min(p.due[i], now)
}
