package server

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/internal/transport/peer"
)

//go:generate go tool msgp -file revocations.go -o revocations_gen.go -io=false -tests=false -unexported
//msgp:vartuple revocations revocationsHeld

// revocations is some of those that a server of that cluster holds.
type revocations struct {
	Cluster      string
	Fingerprints []string
}

// revocationsHeld stands for all of them.
type revocationsHeld struct{ Cluster, Digest string }

const tellRevocationsEvery = 500 * time.Millisecond

// tellRevocations passes them from server to server, until ctx ends. The replicated log cannot carry one of its own leader.
func (s *server) tellRevocations(ctx context.Context, g security) {
	if g.identity == nil {
		return
	}
	tell := peer.Typed(s.mesh, "revocations", func(_ int, told *revocations) {
		g.revoke(binding(s.cluster.Status(), told.Cluster, told.Fingerprints))
	})
	// A server that is parted from the leader gets nothing from the log, and may not know that. So each shows what it holds.
	show := peer.Typed(s.mesh, "revocations-held", func(from int, held *revocationsHeld) {
		if all := g.identity.Revocations(); held.Cluster == s.cluster.Status().Cluster && len(all) > 0 && held.Digest != digestOf(all) {
			tell(from, &revocations{Cluster: held.Cluster, Fingerprints: all})
		}
	})
	for clock.Sleep(ctx, tellRevocationsEvery) {
		status, fingerprints := s.cluster.Status(), g.identity.Revocations()
		held := &revocationsHeld{Cluster: status.Cluster, Digest: digestOf(fingerprints)}
		if status.Ready { // Its leader is not revoked, and sends the others what is in the log.
			fingerprints = s.registry.State().NotYetRevoked(fingerprints)
		}
		for _, member := range status.Members {
			if member.Server == status.Self {
				continue
			}
			if show(member.Server, held); len(fingerprints) > 0 {
				tell(member.Server, &revocations{Cluster: status.Cluster, Fingerprints: fingerprints})
				if status.MayBeUnnamed { // A cluster that was restored from an old backup knows this one by no other name.
					tell(member.Server, &revocations{Cluster: cluster.Unnamed, Fingerprints: fingerprints})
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
