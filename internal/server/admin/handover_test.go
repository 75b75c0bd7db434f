package admin

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyAProcessThatIsAwayIsNamedAfterAMove(t *testing.T) {
	for _, c := range []struct {
		stations, away int
		// The first are let go after so long, and then a thousand each second.
		after, within time.Duration
	}{{1, 0, time.Second, 2 * time.Second}, {1, 1, 0, 4 * time.Second}, {20000, 0, 8 * time.Second, 30 * time.Second}, {20000, 5, 0, 40 * time.Second}} {
		synctest.Test(t, func(t *testing.T) {
			began, all := time.Now(), make([]custody.Wait, c.stations)
			left := onceSettled(t.Context(), func() []custody.Wait {
				return all[:max(c.away, c.stations-int(max(0, time.Since(began)-c.after).Milliseconds()))]
			})
			if len(left) != c.away || time.Since(began) > c.within {
				t.Errorf("%+v left %d after %v", c, len(left), time.Since(began))
			}
		})
	}
}

func TestOnlyAnotherClustersBackupBringsItsReadersToASiteWithAnInventory(t *testing.T) {
	lost, _ := newAdmin(t)
	raise := func(a *Admin) {
		a.Registry.Apply(testtool.MustGet((&registry.Change{Base: a.Registry.State().Revision, Level: wire.Level3}).Encode()))
	}
	raise(lost)
	older := backupOf(lost)
	reader := custody.Tenure{Station: "mill", Version: 1, Holder: custody.Claimant{Process: "old", Start: 1}, Devices: []custody.Device{1}, Reading: true}
	lost.Registry.Apply(registry.EncodeCustody(&custody.Amendment{Revision: lost.Registry.State().Revision, Tenures: []custody.Tenure{reader}}))
	for _, isForeign := range []bool{false, true} {
		a, _ := newAdmin(t)
		a.Cluster = namedCluster{a.Cluster, map[bool]string{false: "lost", true: "spare"}[isForeign]}
		raise(a)
		perform(t, a, &rpc.Call{Operation: Restore, Parameters: "rehearsal=true&if_version=1", Body: older})
		perform(t, a, &rpc.Call{Operation: Restore, Parameters: fmt.Sprint("if_version=", a.Registry.State().InventoryVersion), Body: backupOf(lost)})
		if got := a.Registry.State().Custody.ReadBy("old"); len(got) > 0 != isForeign {
			t.Errorf("foreign: %t, and it reads %v", isForeign, got)
		}
	}
}
