// Package live runs a simulated field in real time, over real connections to the servers.
package live

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/fieldlink"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/record"
)

// leastSleep gathers the signals and messages of a moment. Waking for each would take more of the machine than the servers do.
const leastSleep = 2 * time.Millisecond

// flushEvery is how far the record may lag, should the process be killed.
const flushEvery = 100 * time.Millisecond

// Process is one part of a simulated field.
type Process struct {
	config sim.Config
	links  *fieldlink.Links
	record *record.Writer
	// start is the workload's time zero on this process's clock.
	start clock.Time
	// wake ends the loop's sleep early.
	wake chan struct{}

	mu    sync.Mutex
	field *sim.Field
}

// New makes a field that talks over links, and whose workload begins at start.
// Unless recordPath is empty, it notes acknowledged reports in that file.
func New(c sim.Config, links *fieldlink.Links, start time.Time, recordPath string) (*Process, error) {
	p := &Process{links: links, start: clock.FromWall(start), wake: make(chan struct{}, 1)}
	if recordPath != "" {
		var err error
		if p.record, err = record.Create(recordPath); err != nil {
			return nil, err
		}
		c.Acknowledged = p.record.Add
	}
	c.Uplink, c.Seed = links, c.Seed^rand.Uint64() // A process that is started again must not have the same key.
	p.config, p.field = c, sim.NewField(p.now(), c)
	return p, nil
}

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
		p.field.Receive(p.now(), first.Server, first.Down)
		for range len(p.links.Inbox()) {
			in := <-p.links.Inbox()
			p.field.Receive(p.now(), in.Server, in.Down)
		}
	}
	return p.field.Advance(p.now())
}
