package lab

import (
	"context"
	"os"
	"runtime/debug"

	"halden.example/bracket/internal/lab/distance"
)

type relaysCommand struct{}

func (relaysCommand) Run(ctx context.Context) error {
	debug.SetGCPercent(400) // Each collection adds delays of its own.
	return distance.Serve(ctx, os.Stdin, os.Stdout)
}
