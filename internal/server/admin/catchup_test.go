package admin

import (
	"context"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster"
)

func (soloCluster) Settle(context.Context) error { return nil }

// storingCluster has a change on its disks, which it applies only after a while.
type storingCluster struct {
	Cluster
	applied context.Context
}

func (c storingCluster) Settle(context.Context) error { <-c.applied.Done(); return nil }
func (storingCluster) Status() cluster.Status {
	return cluster.Status{Members: []cluster.MemberStatus{{Server: 1, Voter: true}, {Server: 2, Voter: true}}}
}

type readyHost struct{ Host }

func (readyHost) Ready() bool { return true }

func TestCatchingUpWaitsForAChangeThatIsOnlyStored(t *testing.T) {
	inTrouble(t, noTrouble, func(t *testing.T, a *Admin, host *stubHost) {
		applied, apply := context.WithCancel(t.Context())
		a.Cluster, a.Peers.host = storingCluster{a.Cluster, applied}, readyHost{host}
		time.AfterFunc(300*time.Millisecond, func() { setTokens(a, stolen); apply() })
		if err := a.Peers.CatchUp(t.Context()); err != nil || !a.Registry.State().Holds(stolen.Hash) {
			t.Errorf("it ended without the token, with %v", err)
		}
	})
}
