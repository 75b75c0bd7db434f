package lab

import (
	"context"
	"errors"

	"halden.example/bracket/client"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/lab/bench"
)

type benchCommand struct {
	trafficFlags
	reportFlag
	systemFlags
	senderFlags
	cli.StreamFlag
}

func (c *benchCommand) Run(ctx context.Context) (err error) {
	w, queries, err := c.open()
	if err != nil {
		return err
	}
	bench.Explain(queries, w.Inventory, c.ExplainRate)
	bench.MakeRoom(queries)
	system, err := c.start(ctx, c.gridFlags, w, true)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, system.Stop()) }()

	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	go func() {
		select {
		case err := <-system.Exits():
			abort(err)
		case <-ctx.Done():
		}
	}()
	load := bench.Load{Queries: queries, Zero: system.Zero(), FieldParts: []string{system.FieldAddress()}, Usage: system.Usage, LabUsage: system.LabUsage}
	recording, err := c.send(ctx, client.Config{Servers: system.URLs(), NoStream: c.NoStream}, load, part{1, 1})
	if err != nil {
		return err
	}
	system.Halt()
	return c.conclude(recording, bench.Judgement{Workload: w, Struck: system.Struck(), Records: []string{system.Record()}})
}
