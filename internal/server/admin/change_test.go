package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/rpc"
)

// troubledCluster is three servers. trouble may hold up or fail each proposal before it is applied.
type troubledCluster struct {
	soloCluster
	trouble func(ctx context.Context, data []byte, everyMember bool) error
}

func (c troubledCluster) Propose(ctx context.Context, data []byte, everyMember bool) error {
	if err := c.trouble(ctx, data, everyMember); err != nil {
		return err
	}
	return c.soloCluster.Propose(ctx, data, everyMember)
}

func (troubledCluster) AddServer(context.Context, int, string, cluster.Note) error { return nil }
func (troubledCluster) RemoveServer(context.Context, int, cluster.Note) error {
	return cluster.ErrNotListed
}
func (troubledCluster) Status() cluster.Status {
	return cluster.Status{Members: []cluster.MemberStatus{{Server: 1, Reachable: true}, {Server: 2, Reachable: true}, {Server: 3, Reachable: true, Lag: 1}}}
}

// inTrouble runs test on a simulated clock.
func inTrouble(t *testing.T, trouble func(context.Context, []byte, bool) error, test func(*testing.T, *Admin, *stubHost)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		a, host := newAdmin(t)
		a.Cluster = troubledCluster{soloCluster{state: a.Registry}, trouble}
		a.CallPeer = func(ctx context.Context, _ int, call *rpc.Call) (*rpc.Outcome, error) {
			return a.Peers.Perform(ctx, call), nil
		}
		test(t, a, host)
	})
}

func takingOut() *rpc.Call {
	return &rpc.Call{Operation: "PUT /v1/out-of-service/{name}", Name: "a", Body: []byte(`{"reason":"flooded"}`)}
}

func puttingBack() *rpc.Call {
	return &rpc.Call{Operation: "DELETE /v1/out-of-service/{name}", Name: "a"}
}

func TestReplacedLeaderJudgesNoChange(t *testing.T) {
	inTrouble(t, func(context.Context, []byte, bool) error { return cluster.ErrUnknownOutcome }, func(t *testing.T, a *Admin, _ *stubHost) {
		for _, call := range []*rpc.Call{
			puttingBack(),
			{Operation: "DELETE /v1/tokens/{name}", Name: "new"},
			{Operation: "DELETE /v1/servers/{name}", Name: "4"},
			{Operation: ApplyInventory, Parameters: "if_version=2", Body: []byte(oneSensor)},
			{Operation: ApplyInventory, Parameters: "dry_run=true", Body: []byte(oneSensor)},
		} {
			if outcome := a.Peers.Perform(t.Context(), call); outcome.Status != http.StatusServiceUnavailable {
				t.Errorf("%s?%s gave %d %s", call.Operation, call.Parameters, outcome.Status, outcome.Body)
			}
		}
	})
}

func TestLeaderRefusesAForwardedChangeThatItOnlyPartlyUnderstands(t *testing.T) {
	inTrouble(t, func(context.Context, []byte, bool) error { return cluster.ErrUnknownOutcome }, func(t *testing.T, a *Admin, _ *stubHost) {
		parameter, field := takingOut(), takingOut()
		parameter.Parameters, field.Body = "until=noon", []byte(`{"reason":"flooded","until":"noon"}`)
		for call, want := range map[*rpc.Call]int{
			parameter: http.StatusBadRequest, field: http.StatusBadRequest, {Operation: "PUT /v1/later"}: http.StatusNotImplemented,
		} {
			if outcome := a.Peers.Perform(t.Context(), call); outcome.Status != want {
				t.Errorf("%+v gave %d %s", call, outcome.Status, outcome.Body)
			}
		}
	})
}

func TestUndoingWaitsForAnInterruptedChange(t *testing.T) {
	inTrouble(t, func(context.Context, []byte, bool) error { return nil }, func(t *testing.T, a *Admin, _ *stubHost) {
		a.Cluster = slowCluster{a.Cluster}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second/2)
		defer cancel()
		interrupted, undoing := a.Peers.Perform(ctx, takingOut()), a.Peers.Perform(t.Context(), puttingBack())
		time.Sleep(time.Minute)
		if reason := a.Registry.State().Site.Slices()[0].List()[0].OutOfService; interrupted.Status != http.StatusGatewayTimeout || undoing.Status != http.StatusOK || reason != "" {
			t.Errorf("got %d and then %d, and the mark is %q", interrupted.Status, undoing.Status, reason)
		}
	})
}

// slowCluster takes a second over a change, which goes on when its caller has gone.
type slowCluster struct{ Cluster }

func (c slowCluster) Propose(ctx context.Context, data []byte, everyMember bool) error {
	ended := make(chan error, 1)
	time.AfterFunc(time.Duration(min(len(data), 1))*time.Second, func() { ended <- c.Cluster.Propose(ctx, data, everyMember) })
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestHungDiskLeavesAChangeUnconfirmed(t *testing.T) {
	inTrouble(t, func(ctx context.Context, _ []byte, everyMember bool) error {
		if !everyMember {
			return nil
		}
		<-ctx.Done()
		return ctx.Err()
	}, func(t *testing.T, a *Admin, _ *stubHost) {
		var issued IssuedToken
		err := a.Peers.Perform(t.Context(), &rpc.Call{Operation: "POST /v1/tokens", Body: []byte(`{"name":"desk"}`)}).Into(&issued)
		if err != nil || issued.Secret == "" || !slices.Equal(issued.Unconfirmed, []int{3}) {
			t.Errorf("got %+v and %v", issued, err)
		}
		for server, want := range map[string][]int{"2": {3}, "3": nil} {
			var changed Changed
			err := a.Peers.Perform(t.Context(), &rpc.Call{Operation: "PUT /v1/servers/{name}", Name: server, Body: []byte(`{"address":"127.0.0.1:1"}`)}).Into(&changed)
			if err != nil || !slices.Equal(changed.Unconfirmed, want) {
				t.Errorf("moving server %s gave %+v and %v", server, changed, err)
			}
		}
		for _, kind := range []string{"tokens", "questions", "servers"} {
			outcome := a.Peers.Perform(t.Context(), &rpc.Call{Operation: "DELETE /v1/" + kind + "/{name}", Name: "7"})
			if !strings.Contains(string(outcome.Body), NotFoundUnconfirmed) {
				t.Errorf("a repeated removal from the %s gave %s", kind, outcome.Body)
			}
		}
	})
}

func TestChangeEndsSoonAtAServerThatCannotReachItsLeader(t *testing.T) {
	inTrouble(t, nil, func(t *testing.T, a *Admin, host *stubHost) {
		host.leader.Store(2)
		a.CallPeer = func(ctx context.Context, _ int, _ *rpc.Call) (*rpc.Outcome, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		}
		began := time.Now()
		if outcome := a.Peers.AtLeader(t.Context(), takingOut()); outcome.Status != http.StatusServiceUnavailable || time.Since(began) > 2*leaderWait {
			t.Errorf("got %d after %v", outcome.Status, time.Since(began))
		}
	})
}

func TestDryRunsTakeTurns(t *testing.T) {
	var running, most atomic.Int64
	inTrouble(t, func(context.Context, []byte, bool) error {
		most.Store(max(most.Load(), running.Add(1)))
		time.Sleep(time.Second)
		running.Add(-1)
		return nil
	}, func(t *testing.T, a *Admin, _ *stubHost) {
		var calls sync.WaitGroup
		for range 8 {
			calls.Go(func() {
				call := &rpc.Call{Operation: "PATCH /v1/inventory", Parameters: "dry_run=true", Body: []byte("id,feeder\na,1\n")}
				if outcome := a.Peers.Perform(t.Context(), call); outcome.Status != http.StatusOK {
					t.Errorf("got %s", outcome.Body)
				}
			})
		}
		if calls.Wait(); most.Load() != 1 {
			t.Errorf("%d ran at once", most.Load())
		}
	})
}

type fullFollowers struct{ Cluster }

func (fullFollowers) Status() cluster.Status {
	full := cluster.MemberStatus{Server: 2, Voter: true, Reachable: true, DiskFault: "no space"}
	return cluster.Status{Members: []cluster.MemberStatus{{Server: 1, Voter: true, Reachable: true}, full, {Server: 3, Voter: true}}}
}

func TestChangeEndsSoonAndNamesTheFollowersWhoseDisksAreFull(t *testing.T) {
	inTrouble(t, func(_ context.Context, data []byte, _ bool) error {
		time.Sleep(time.Duration(min(len(data), 1)) * time.Hour)
		return nil
	}, func(t *testing.T, a *Admin, _ *stubHost) {
		a.Cluster = fullFollowers{a.Cluster}
		began := time.Now()
		if outcome := a.Peers.Perform(t.Context(), takingOut()); !strings.Contains(string(outcome.Body), "server 2 cannot be written: no space") || time.Since(began) > 2*majorityWait {
			t.Errorf("got %s after %v", outcome.Body, time.Since(began))
		}
		if outcome := a.Peers.Perform(t.Context(), takingOut()); outcome.Status != http.StatusServiceUnavailable || time.Since(began) > 0 {
			t.Errorf("a change was proposed to disks that are known to be full: %s", outcome.Body)
		}
		time.Sleep(time.Hour)
	})
}

// fillingCluster has disks that fill up in the middle of a change of servers.
type fillingCluster struct {
	Cluster
	full *atomic.Bool
}

func (c fillingCluster) Status() cluster.Status {
	if c.full.Load() {
		return fullFollowers{}.Status()
	}
	return c.Cluster.Status()
}

func (c fillingCluster) AddServer(ctx context.Context, n int, _ string, note cluster.Note) error {
	return c.RemoveServer(ctx, n, note)
}

func (c fillingCluster) RemoveServer(ctx context.Context, _ int, _ cluster.Note) error {
	c.full.Store(true)
	<-ctx.Done()
	return ctx.Err()
}

func TestChangeOfServersEndsSoonWhenDisksFillUp(t *testing.T) {
	for _, call := range []*rpc.Call{
		{Operation: "DELETE /v1/servers/{name}", Name: "3"},
		{Operation: "PUT /v1/servers/{name}", Name: "4", Body: []byte(`{"address":"127.0.0.1:1"}`)},
	} {
		inTrouble(t, func(context.Context, []byte, bool) error { return nil }, func(t *testing.T, a *Admin, _ *stubHost) {
			a.Cluster = fillingCluster{a.Cluster, new(atomic.Bool)}
			began := time.Now()
			outcome := a.Peers.Perform(t.Context(), call)
			if outcome.Status != http.StatusGatewayTimeout || !strings.Contains(string(outcome.Body), "server 2 cannot be written: no space") || time.Since(began) > 2*majorityWait {
				t.Errorf("%s got %s after %v", call.Operation, outcome.Body, time.Since(began))
			}
		})
	}
}

func TestChangeOnSlowDisksIsMadeAndConfirmed(t *testing.T) {
	inTrouble(t, func(ctx context.Context, _ []byte, _ bool) error {
		clock.Sleep(ctx, 13*time.Second)
		return ctx.Err()
	}, func(t *testing.T, a *Admin, _ *stubHost) {
		for _, call := range []*rpc.Call{takingOut(), takingOut(), {Operation: "PUT /v1/servers/{name}", Name: "4", Body: []byte(`{"address":"127.0.0.1:1"}`)}} {
			var changed Changed
			if err := a.Peers.Perform(t.Context(), call).Into(&changed); err != nil || changed.Unconfirmed != nil {
				t.Errorf("%s got %+v and %v", call.Operation, changed, err)
			}
		}
	})
}
