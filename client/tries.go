package client

import "context"

type triesKey struct{}

// WithTries returns a context whose queries call tried each time they go to a server, with its index in Config.Servers.
// It is called on the goroutine that asks, and must be quick.
func WithTries(ctx context.Context, tried func(server int)) context.Context {
	return context.WithValue(ctx, triesKey{}, tried)
}
