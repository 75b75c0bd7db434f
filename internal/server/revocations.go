package server

import (
	"bytes"
	"context"
	"crypto/sha256"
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
	// A server that is parted from the leader gets nothing from the log, and may not know that. So each shows what it holds.
	held := s.mesh.Stream("revocations-held", func(from int, digest []byte) {
		if all := listOf(g.identity.Revocations()); len(all) > 0 && !bytes.Equal(digest, digestOf(all)) {
			stream.Send(from, all)
		}
	})
	for clock.Sleep(ctx, tellRevocationsEvery) {
		status, fingerprints := s.cluster.Status(), g.identity.Revocations()
		digest := digestOf(listOf(fingerprints))
		if status.Ready { // Its leader is not revoked, and sends the others what is in the log.
			fingerprints = s.registry.State().NotYetRevoked(fingerprints)
		}
		msg := listOf(fingerprints)
		for _, member := range status.Members {
			if member.Server == status.Self {
				continue
			}
			if held.Send(member.Server, digest); len(msg) > 0 {
				stream.Send(member.Server, msg)
			}
		}
	}
}

func listOf(fingerprints []string) []byte { return []byte(strings.Join(fingerprints, " ")) }

func digestOf(list []byte) []byte {
	sum := sha256.Sum256(list)
	return sum[:]
}
