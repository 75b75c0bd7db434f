// Package live runs a simulated field in real time, over real connections to the servers.
package live

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/record"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/transport/fieldlink"
)

// flushEvery is how far the record may lag, should the program be killed.
const flushEvery = 100 * time.Millisecond

// Part is a share of a simulated field. It plays one or more field processes in one program,
// because waking a program costs several times what a few milliseconds of simulation do.
type Part struct {
	inventory *inventory.Inventory
	processes []*process
	record    *record.Writer
	// start is the workload's time zero on this program's clock.
	start clock.Time
}

// New makes a field process for each configuration, with the links that dial gives it. The workload begins at start.
// Unless recordPath is empty, acknowledged reports are noted in that file.
func New(configs []sim.Config, dial func(process int) *fieldlink.Links, start time.Time, recordPath string) (*Part, error) {
	p := &Part{inventory: configs[0].Inventory, start: clock.FromWall(start)}
	var acknowledged func(record.Report)
	if recordPath != "" {
		var err error
		if p.record, err = record.Create(recordPath); err != nil {
			return nil, err
		}
		acknowledged = p.record.Add
	}
	for i, c := range configs {
		links := dial(i)
		c.Uplink, c.Acknowledged, c.Unsized = links, acknowledged, true
		c.Seed ^= rand.Uint64() // A process that is started again must not have the same key.
		p.processes = append(p.processes, &process{now: p.now, links: links, wake: make(chan struct{}, 1), field: sim.NewField(p.now(), c)})
	}
	return p, nil
}

func (p *Part) now() clock.Time { return clock.Now() - p.start }

// Run plays the field until ctx ends.
func (p *Part) Run(ctx context.Context) (err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var running sync.WaitGroup
	for _, process := range p.processes {
		running.Go(func() { process.run(ctx) })
	}
	if p.record == nil {
		running.Wait()
		return nil
	}
	for err == nil && clock.Sleep(ctx, flushEvery) {
		err = p.record.Flush()
	}
	stop()
	running.Wait()
	return errors.Join(err, p.record.Close())
}
