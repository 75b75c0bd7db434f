package lab

import (
	"context"
	"errors"
	"os"

	"halden.example/bracket/client"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/lab/bench"
)

type benchCommand struct {
	trafficFlags
	systemFlags
	explainFlag
	cli.StreamFlag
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
	sender, err := client.New(client.Config{Servers: system.URLs(), NoStream: c.NoStream})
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

// explainFlag is embedded by the commands that send queries.
type explainFlag struct {
	ExplainRate int `help:"Sensors a second to have explained, for the check of stale and backward readings." default:"6000"`
}
