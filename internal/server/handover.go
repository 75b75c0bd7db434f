package server

import (
	"context"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/peer"
)

const (
	// Handovers have a stream of their own, so that a copy of all the evidence delays no query.
	handoverStream = "handover-1"
	// electionTimeout passes in full only when no other server is left to lead.
	briefingTimeout, electionTimeout = 12 * time.Second, time.Second
	briefingPoll                     = 5 * time.Millisecond
)

func newHandovers(mesh *peer.Mesh, e *engine) *courier[node.Handover] {
	return newCourier(mesh, handoverStream, func(from int, arrived clock.Time, h *node.Handover) {
		e.feed(func(now clock.Time) { e.node.FromHandover(now, arrived, from, h) })
	})
}

// awaitBriefing returns once no handover is under way, or one waits only for an election, or ctx ends.
func (e *engine) awaitBriefing(ctx context.Context) {
	for {
		briefing, err := inspect(ctx, e, func(clock.Time) bool { return e.node.Briefing() })
		if err != nil || !briefing {
			return
		}
		time.Sleep(briefingPoll)
	}
}

// handOver briefs the best placed server, and then passes the lead to it.
func (s *server) handOver(ctx context.Context) error {
	e := s.engine
	e.awaitBriefing(ctx)
	heir, err := s.cluster.Heir(ctx)
	if err != nil {
		return err
	}
	if heir != 0 {
		e.feed(func(now clock.Time) { e.node.Brief(now, heir) })
		briefing, cancel := context.WithTimeout(ctx, briefingTimeout)
		defer cancel()
		e.awaitBriefing(briefing)
	}
	election, cancel := context.WithTimeout(ctx, electionTimeout)
	defer cancel()
	return s.cluster.HandOver(election, heir)
}
