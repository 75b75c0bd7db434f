package admin

import (
	"context"
	"net/http"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

type threeInReach struct{ Cluster }

func (threeInReach) Status() cluster.Status {
	return cluster.Status{Members: []cluster.MemberStatus{{Server: 1}, {Server: 2, Reachable: true}, {Server: 3, Reachable: true}}}
}

func TestAScopeBlocksAnEditUntilMostClocksCallItsTokenExpired(t *testing.T) {
	retyped := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(strings.Replace(twoRegions, ",kv,", ",number:kv,", 1)))))
	for _, c := range []struct {
		expiresIn, othersAhead time.Duration
		want                   int
	}{
		{time.Hour, 0, http.StatusConflict},
		{-time.Hour, 0, http.StatusOK},
		{-time.Hour, -2 * time.Hour, http.StatusConflict},
		{time.Hour, 2 * time.Hour, http.StatusConflict},
	} {
		first, host := newAdmin(t)
		mustPerform(t, first, ApplyInventory, "retire=2", twoRegions)
		a := New(&Parts{Self: 1, Cluster: threeInReach{}, Registry: first.Registry, CallPeer: func(context.Context, int, *rpc.Call) (*rpc.Outcome, error) {
			return rpc.OutcomeOf(time.Now().Add(c.othersAhead).UnixMilli(), nil), nil
		}}, host)
		setTokens(a, registry.Token{Name: "crew", Role: registry.Operator, Scope: `{kv=~"11.+|6.6"}`, ExpiresAtMs: time.Now().Add(c.expiresIn).UnixMilli(), Hash: registry.Hash{1}})
		change := new(registry.Change)
		change.LeadsTo(retyped, inventory.Changes{})
		if got := rpc.OutcomeOf(struct{}{}, a.checkStep(t.Context(), &rpc.Call{}, a.Registry.State(), change)); got.Status != c.want {
			t.Errorf("%+v: got %d %s", c, got.Status, got.Body)
		}
	}
}
