package server

import (
	"context"
	"log/slog"
	"time"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	drainTimeout = 20 * time.Second
	// quietPeriod lets requests and frames that are already on their way arrive.
	quietPeriod = 150 * time.Millisecond
)

// drain leaves without costing a client an answer: it sends the field and its clients elsewhere, and then finishes what it has in hand.
func (s *server) drain(ctx context.Context, c *Config) {
	slog.Info("draining")
	ctx, cancel := context.WithTimeout(ctx, max(drainTimeout, c.StopNotice+drainTimeout/2))
	defer cancel()
	s.handler.Drain()
	s.giveNotice(ctx, c)

	s.engine.Feed((*node.Node).Leave)
	// Shutdown tells HTTP/2 clients to go elsewhere. It is not waited for, because it gives every connection
	// that has yet to send a request five seconds to do so.
	go func() { _ = s.web.Shutdown(ctx) }()

	for lastBusy := time.Now(); time.Since(lastBusy) < quietPeriod; time.Sleep(quietPeriod / 15) {
		busy, err := inspect(ctx, s.host, wire.SitePartition, func(n *node.Node, _ clock.Time) bool { return n.Pending() > 0 })
		if err != nil {
			slog.Warn("stopping with requests in hand", "cause", err)
			return
		}
		if busy || s.handler.Busy() {
			lastBusy = time.Now()
		}
	}
}

// giveNotice goes on answering while a load balancer finds that /readyz fails. A server that is not ready has been passed over
// already, a lone one has no other to hand over to, and a sandbox has no balancer.
func (s *server) giveNotice(ctx context.Context, c *Config) {
	ctx, cancel := context.WithTimeout(ctx, c.StopNotice)
	defer cancel()
	if status := s.cluster.Status(); status.Ready && len(status.Members) > 1 && c.Sandbox == nil {
		select {
		case <-ctx.Done():
		case <-c.Hurry:
		}
	}
}
