package lab

import (
	"context"
	"io"
	"os"
	"time"

	"halden.example/bracket/internal/lab/bench"
)

type witnessCommand struct {
	Zero int64 `arg:"" help:"The workload's time zero, in Unix microseconds."`
}

func (c *witnessCommand) Run(ctx context.Context) error {
	ctx, stop := context.WithCancel(ctx)
	go func() {
		_, _ = io.Copy(io.Discard, os.Stdin)
		stop()
	}()
	now := time.Now()
	return bench.Witness(ctx, now.Add(time.UnixMicro(c.Zero).Sub(now)), os.Stdout)
}
