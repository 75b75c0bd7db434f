package admin

import (
	"context"
	"sync/atomic"
	"testing"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/rpc"
)

// resigningCluster gets a new leader, with the ballot next, as soon as it is asked to confirm a change.
type resigningCluster struct {
	Cluster
	next     uint64
	resigned *atomic.Bool
}

func (resigningCluster) RemoveServer(context.Context, int, cluster.Note) error { return nil }

func (c resigningCluster) Propose(ctx context.Context, data []byte, everyMember bool) error {
	if everyMember && !c.resigned.Swap(true) {
		return cluster.ErrUnknownOutcome
	}
	return c.Cluster.Propose(ctx, data, everyMember)
}

func (c resigningCluster) Status() cluster.Status {
	status := c.Cluster.Status()
	if c.resigned.Load() {
		status.Ballot = c.next
	}
	return status
}

func TestNextLeaderOfTheSameGroupConfirmsARemoval(t *testing.T) {
	for next, confirmed := range map[uint64]bool{0: true, 1: false} {
		inTrouble(t, func(context.Context, []byte, bool) error { return nil }, func(t *testing.T, a *Admin, _ *stubHost) {
			a.Cluster = resigningCluster{a.Cluster, next, new(atomic.Bool)}
			var changed Changed
			if err := a.Peers.Perform(t.Context(), &rpc.Call{Operation: RemoveServer, Name: "2"}).Into(&changed); err != nil || (changed.Unconfirmed == nil) != confirmed {
				t.Errorf("got %+v and %v", changed, err)
			}
		})
	}
}
