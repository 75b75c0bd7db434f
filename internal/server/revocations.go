package server

import (
	"context"
	"strings"
	"time"

	"halden.example/bracket/internal/clock"
)

const tellRevocationsEvery = 500 * time.Millisecond

// tellRevocations passes them from server to server, until ctx ends. The replicated log cannot carry one of its own leader.
func (s *server) tellRevocations(ctx context.Context, g security) {
	if g.identity == nil {
		return
	}
	stream := s.mesh.Stream("revocations", func(_ int, msg []byte) { g.revoke(strings.Fields(string(msg))) })
	for clock.Sleep(ctx, tellRevocationsEvery) {
		status, fingerprints := s.cluster.Status(), g.identity.Revocations()
		if status.Ready { // Its leader is not revoked, and sends the others what is in the log.
			fingerprints = s.registry.State().NotYetRevoked(fingerprints)
		}
		msg := []byte(strings.Join(fingerprints, " "))
		for _, member := range status.Members {
			if len(msg) > 0 && member.Server != status.Self {
				stream.Send(member.Server, msg)
			}
		}
	}
}
