package lab

import (
	"context"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/launch"
)

type loadCommand struct {
	cli.ConnectionFlags
	trafficFlags
	reportFlag
	evidenceFlags
	senderFlags
	StartAt int64    `help:"The workload's time zero, as the field was given it." required:"" placeholder:"UNIX_MS"`
	Field   []string `help:"The --listen address of every part of the field, for the costs. Give them to one sender only." placeholder:"HOST:PORT"`
	Share   part     `help:"Send every Nth query, starting with the ith." default:"1/1" placeholder:"i/N"`
}

func (c *loadCommand) Run(ctx context.Context) error {
	zero := launch.Zero(c.StartAt)
	w, queries, err := c.open()
	if err != nil {
		return err
	}
	own, err := c.share(w, queries, c.Share)
	if err != nil {
		return err
	}
	servers, err := c.Config()
	if err != nil {
		return err
	}
	recording, err := c.send(ctx, servers, bench.Load{Queries: own, Zero: zero, FieldParts: c.Field}, c.Share)
	if err != nil {
		return err
	}
	j, err := c.judgement(w, queries, c.Share.index, c.Share.of)
	if err != nil {
		return err
	}
	return c.conclude(recording, j)
}
