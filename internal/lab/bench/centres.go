package bench

import (
	"context"
	"sync"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/distance"
)

// ByCentre has a caller near each centre. A query's client decides which one asks it.
type ByCentre []Caller

// Ask passes the query on.
func (c ByCentre) Ask(ctx context.Context, request api.Request) (*api.Reply, error) {
	return c[distance.OfCaller(request.Client, len(c))].Ask(ctx, request)
}

// Connect connects each of the callers.
func (c ByCentre) Connect(ctx context.Context) {
	var connecting sync.WaitGroup
	for _, caller := range c {
		connecting.Go(func() { caller.Connect(ctx) })
	}
	connecting.Wait()
}
