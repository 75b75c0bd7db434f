package lab

import (
	"context"
	"errors"

	"halden.example/bracket/client"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/distance"
	"halden.example/bracket/internal/lab/launch"
)

type benchCommand struct {
	trafficFlags
	reportFlag
	systemFlags
	distanceFlags
	senderFlags
	cli.StreamFlag
}

func (c *benchCommand) Run(ctx context.Context) (err error) {
	w, queries, err := c.open()
	if err != nil {
		return err
	}
	centres := c.between(c.Centres)
	if err := centres.Check(c.Servers, queries[len(queries)-1].At); err != nil {
		return err
	}
	bench.Explain(queries, w.Inventory, c.ExplainRate)
	bench.MakeRoom(queries)
	system, err := c.start(ctx, c.gridFlags, w, c.distanceFlags, true)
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
	recording, err := c.sendFrom(ctx, c.places(centres, system), load, part{1, 1})
	if err != nil {
		return err
	}
	system.Halt()
	return c.conclude(recording, bench.Judgement{Workload: w, Struck: system.Struck(), Records: []string{system.Record()}})
}

// places has the servers as the callers near each centre reach them.
func (c *benchCommand) places(centres distance.Centres, system *launch.System) (places []client.Config) {
	if centres.Relayed() == 0 {
		return []client.Config{{Servers: system.URLs(), NoStream: c.NoStream}}
	}
	for centre := range centres.Relayed() {
		all, near := centres.From(centre, system.Addresses())
		places = append(places, client.Config{Servers: all, Near: near, NoStream: c.NoStream})
	}
	return places
}
