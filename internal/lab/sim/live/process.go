package live

import (
	"context"
	"sync"
	"time"

	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/fieldlink"
)

// tick gathers the signals and messages of a moment. Waking for each would take more of the machine than the servers do.
// All of a part's processes tick together, so that one wake-up serves them.
const tick = 2 * time.Millisecond

// process is one simulated field process, with its own links.
type process struct {
	now   func() clock.Time
	links *fieldlink.Links
	// wake ends the loop's sleep early.
	wake chan struct{}

	mu     sync.Mutex
	field  *sim.Field
	behind sim.Behind
}

// run sleeps through the ticks in which nothing is due.
func (p *process) run(ctx context.Context) {
	for due := p.now(); ctx.Err() == nil; {
		var first *fieldlink.Incoming
		if now := p.now(); due > now.Add(tick) {
			select {
			case <-ctx.Done():
			case in := <-p.links.Inbox():
				first = &in
			case <-p.wake:
			case <-time.After(due.Sub(now)):
			}
		}
		due = p.step(first, due)
		now := p.now()
		time.Sleep(clock.StartOf(now.Sample(tick)+1, tick).Sub(now))
	}
}

// step takes a message, unless it is nil, and all that wait behind it as one batch.
func (p *process) step(first *fieldlink.Incoming, due clock.Time) (next clock.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	// The clock is read once. A process that is behind would otherwise catch up before each message, and send nothing until the last.
	waiting, now := len(p.links.Inbox()), p.now()
	if first != nil {
		p.field.Receive(now, first.Server, first.Down)
	}
	for range waiting {
		in := <-p.links.Inbox()
		p.field.Receive(now, in.Server, in.Down)
	}
	next = p.field.Advance(p.now())
	p.behind.Add(p.now().Sub(due))
	return next
}

func (p *process) inject(fault workload.Fault) { p.interrupt(func() { p.field.Inject(fault) }) }

// interrupt changes the field from outside the loop, which then works out again what is due.
func (p *process) interrupt(change func()) {
	p.mu.Lock()
	change()
	p.mu.Unlock()
	select {
	case p.wake <- struct{}{}:
	default:
	}
}

func (p *process) milestones() sim.Milestones {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.field.Milestones()
}

func (p *process) totals() sim.Totals {
	p.mu.Lock()
	defer p.mu.Unlock()
	totals := p.field.Totals()
	totals.Bytes, totals.Behind = p.links.Bytes(), p.behind
	return totals
}
