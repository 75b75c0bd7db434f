package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

// laggingHost has an engine that was out of touch when the registry applied version 2, and takes that on only at a time.
type laggingHost struct {
	Host
	until time.Time
}

func (h laggingHost) Catalog() *query.Catalog {
	if time.Now().Before(h.until) {
		return &query.Catalog{Version: 1}
	}
	return &query.Catalog{Version: 2}
}

func TestInventoryIsAcknowledgedOnlyOnceQueriesAreAnsweredFromIt(t *testing.T) {
	saved := registry.State{Site: inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(oneSensor))))}
	for _, call := range []*rpc.Call{
		takingOut(),
		{Operation: ApplyInventory, Parameters: "retire=2", Body: []byte(oneSensor)},
		{Operation: PatchInventory, Body: []byte("id,max\na,5\n")},
		{Operation: Restore, Parameters: "if_version=1", Body: testtool.MustGet(saved.Backup(nil))},
	} {
		for lag, want := range map[time.Duration]int{time.Second: http.StatusOK, 5 * time.Second: http.StatusOK, time.Hour: http.StatusGatewayTimeout} {
			inTrouble(t, func(context.Context, []byte, bool) error { return nil }, func(t *testing.T, a *Admin, host *stubHost) {
				lagging := laggingHost{host, time.Now().Add(lag)}
				got := New(a.Parts, lagging).Peers.Perform(t.Context(), call)
				if got.Status != want || got.Status == http.StatusOK && lagging.Catalog().Version < 2 {
					t.Errorf("%s got %d, %v before the engine had it", call.Operation, got.Status, time.Until(lagging.until))
				}
			})
		}
	}
}

func TestServerThatStillAnswersFromTheOldInventoryDoesNotConfirm(t *testing.T) {
	inTrouble(t, func(context.Context, []byte, bool) error { return nil }, func(t *testing.T, a *Admin, host *stubHost) {
		servers := map[int]*Admin{2: New(a.Parts, laggingHost{host, time.Now().Add(time.Hour)}), 3: a}
		a.CallPeer = func(ctx context.Context, server int, call *rpc.Call) (*rpc.Outcome, error) {
			return servers[server].Peers.Perform(ctx, call), nil
		}
		var changed Changed
		if err := a.Peers.Perform(t.Context(), takingOut()).Into(&changed); err != nil || !slices.Equal(changed.Unconfirmed, []int{2}) {
			t.Errorf("got %+v and %v", changed, err)
		}
	})
}
