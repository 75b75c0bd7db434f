package lab

import (
	"context"
	"fmt"
	"os"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/lab/workload/decisions"
)

type generateCommand struct {
	Out       string        `help:"Folder to write. It must be empty or missing." required:"" type:"path" placeholder:"DIR"`
	Case      string        `help:"One of utility (the built-in grid), water, datacentre, wind, soak, selectors, railway, heating, sewer and site, which is another utility for each seed." xor:"source" required:"" placeholder:"NAME"`
	From      string        `help:"Start from this workload folder instead of a case." xor:"source" required:"" type:"existingdir" placeholder:"DIR"`
	Decisions bool          `help:"Make the scripts ask decisions, with limits 10 to 30% from the truth."`
	Faults    bool          `help:"Add random faults of the field and of servers to the case."`
	Hard      bool          `help:"Cut off a few sensors for good, and turn the other cuts and slow spells into links that are only just prompt."`
	Seed      uint64        `help:"Seed of everything random." default:"1"`
	Scale     float64       `help:"Size of the case's grid; 1 is 100,000 sensors." default:"1"`
	Duration  time.Duration `help:"Length of the case." default:"2m"`
	QPS       float64       `help:"The case's queries per second." default:"3000" name:"qps"`
}

func (c *generateCommand) Run(ctx context.Context) error {
	if entries, _ := os.ReadDir(c.Out); len(entries) > 0 {
		return fmt.Errorf("%s is not empty", c.Out)
	}
	w, err := c.source()
	if err != nil {
		return err
	}
	if c.Decisions {
		w = decisions.Of(w, c.Seed)
	}
	if c.Hard {
		w = workload.Hard(w, c.Seed)
	}
	written := make(chan error, 1)
	go func() { written <- w.Write(c.Out) }()
	select {
	case <-ctx.Done():
		return fmt.Errorf("interrupted, so %s is incomplete", c.Out)
	case err := <-written:
		return err
	}
}

func (c *generateCommand) source() (*workload.Workload, error) {
	if c.From != "" {
		return workload.Open(c.From)
	}
	return workload.Generate(c.Case, c.Seed, workload.Options{Scale: c.Scale, Duration: c.Duration, QPS: c.QPS, Faults: c.Faults})
}
