package live

import (
	"context"
	"encoding/json"
	"io"
	"time"

	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/model/clock"
)

func (p *Part) read() sim.Reading {
	var totals sim.Totals
	for _, process := range p.processes {
		totals.Add(process.totals())
	}
	for i := range totals.Behind {
		totals.Behind[i] /= time.Duration(len(p.processes))
	}
	return sim.Reading{At: time.Duration(p.now()), Totals: &totals, Milestones: p.milestones()}
}

func (p *Part) milestones() (all sim.Milestones) {
	linked := -clock.Never
	for _, process := range p.processes {
		all.Join(process.milestones())
		linked = max(linked, process.links.WholeSince())
	}
	if linked != clock.Never {
		all.Linked = linked.Sub(p.start)
	}
	return all
}

// LogTotals writes a reading as a line of JSON at each whole second of the workload, until ctx ends.
func (p *Part) LogTotals(ctx context.Context, to io.Writer) error {
	lines := json.NewEncoder(to)
	for {
		now := time.Duration(p.now())
		next := max(0, (now + time.Second).Truncate(time.Second))
		if !clock.Sleep(ctx, next-now) {
			return nil
		}
		if err := lines.Encode(p.read()); err != nil {
			return err
		}
	}
}
