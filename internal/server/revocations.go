package server

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/creds"
)

const tellRevocationsEvery = 500 * time.Millisecond

// tellRevocations passes them from server to server, until ctx ends. The replicated log cannot carry one of its own leader.
// Each message is the identity of the sender's cluster, a colon, and words.
func (s *server) tellRevocations(ctx context.Context, g security) {
	if g.identity == nil {
		return
	}
	message := func(sender string, words ...string) []byte { return []byte(sender + ":" + strings.Join(words, " ")) }
	stream := s.mesh.Stream("revocations", func(_ int, msg []byte) {
		sender, words, _ := strings.Cut(string(msg), ":")
		g.revoke(binding(s.cluster.Status(), sender, strings.Fields(words)))
	})
	// A server that is parted from the leader gets nothing from the log, and may not know that. So each shows what it holds.
	held := s.mesh.Stream("revocations-held", func(from int, msg []byte) {
		sender, digest, _ := strings.Cut(string(msg), ":")
		if all := g.identity.Revocations(); sender == s.cluster.Status().Cluster && len(all) > 0 && digest != digestOf(all) {
			stream.Send(from, message(sender, all...))
		}
	})
	for clock.Sleep(ctx, tellRevocationsEvery) {
		status, fingerprints := s.cluster.Status(), g.identity.Revocations()
		digest := message(status.Cluster, digestOf(fingerprints))
		if status.Ready { // Its leader is not revoked, and sends the others what is in the log.
			fingerprints = s.registry.State().NotYetRevoked(fingerprints)
		}
		for _, member := range status.Members {
			if member.Server == status.Self {
				continue
			}
			if held.Send(member.Server, digest); len(fingerprints) > 0 {
				stream.Send(member.Server, message(status.Cluster, fingerprints...))
				if status.MayBeUnnamed { // A cluster that was restored from an old backup knows this one by no other name.
					stream.Send(member.Server, message(cluster.Unnamed, fingerprints...))
				}
			}
		}
	}
}

// binding leaves out the tokens that another cluster has revoked, unless this one has taken its place. It may be a rehearsal.
// A server with an empty disk has only what its credentials say.
func binding(own cluster.Status, sender string, fingerprints []string) []string {
	if sender == "" || sender == own.Cluster || slices.Contains(own.Supersedes, sender) {
		return fingerprints
	}
	return slices.DeleteFunc(fingerprints, creds.IsOfToken)
}

func digestOf(fingerprints []string) string {
	return fmt.Sprintf("%x", sha256.Sum256([]byte(strings.Join(fingerprints, " "))))
}
