package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"halden.example/bracket/client"
	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/workload"
)

func init() {
	register("bench", "Run a workload on this machine, and check every reply against the truth.", &benchCommand{})
}

// trafficFlags choose a workload with its queries, and say where its report goes.
type trafficFlags struct {
	gridFlags
	QPS      float64       `name:"qps" help:"Queries a second on the built-in grid." default:"3000"`
	Duration time.Duration `help:"Length of the built-in traffic, of which the first 30 s are warm-up." default:"2m"`
	Report   string        `help:"File for the JSON report." type:"path" placeholder:"FILE"`
}

// explainFlag is embedded by the commands that send queries.
type explainFlag struct {
	ExplainRate int `help:"Sensors a second to have explained, for the check of stale and backward readings." default:"6000"`
}

// open also tries the report's file, so that a wrong path does not cost a whole run.
func (f *trafficFlags) open() (*workload.Workload, []workload.Query, error) {
	w, err := f.choose(f.QPS, f.Duration)
	if err != nil {
		return nil, nil, err
	}
	queries, err := w.Queries()
	if err != nil {
		return nil, nil, err
	}
	if len(queries) == 0 {
		return nil, nil, errors.New("the workload has no queries")
	}
	if f.Report != "" {
		err = os.WriteFile(f.Report, nil, 0o600)
	}
	return w, queries, err
}

func (f *trafficFlags) conclude(recording *bench.Recording, j bench.Judgement) error {
	fmt.Fprintf(os.Stderr, "Judging %d replies.\n", len(recording.Records))
	report, err := bench.NewReport(recording, j)
	if err != nil {
		return err
	}
	fmt.Print(report)
	if f.Report != "" {
		text, err := json.MarshalIndent(report, "", "  ")
		if err := errors.Join(err, os.WriteFile(f.Report, append(text, '\n'), 0o600)); err != nil {
			return err
		}
	}
	if !report.Valid {
		return exitStatus(1)
	}
	return nil
}

type benchCommand struct {
	trafficFlags
	systemFlags
	explainFlag
}

func (c *benchCommand) Run(ctx context.Context) (err error) {
	w, queries, err := c.open()
	if err != nil {
		return err
	}
	bench.Explain(queries, w.Inventory, c.ExplainRate)
	system, err := c.start(ctx, c.gridFlags, w, true)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, system.Stop()) }()
	sender, err := client.New(client.Config{Servers: system.URLs()})
	if err != nil {
		return err
	}
	defer sender.Close()

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() {
		select {
		case err := <-system.Exits():
			abort(err)
		case <-ctx.Done():
		}
	}()
	load := bench.Load{
		Client: sender, Queries: queries, Zero: system.Zero(),
		FieldParts: system.FieldParts(), Usage: system.Usage, Progress: os.Stderr,
	}
	recording, err := load.Run(ctx)
	if err != nil {
		return err
	}
	system.Halt()
	return c.conclude(recording, bench.Judgement{Workload: w, Struck: system.Struck(), Records: system.Records()})
}
