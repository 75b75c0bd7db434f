package admin

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"strings"
	"testing"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

// manySensors keeps those of newAdmin. Each new one has a value of its own in each label.
func manySensors(sensors, labels int) []byte {
	file := []byte("id,quantity,min,max,station")
	for j := range labels {
		file = fmt.Appendf(file, ",l%d", j)
	}
	file = fmt.Appendf(file, "\na,load,0,10,t%s\nb,load,0,20,t%[1]s\n", strings.Repeat(",x", labels))
	for i := range sensors {
		file = fmt.Appendf(file, "s%d,load,0,10,t%d%s\n", i, i/100, strings.Repeat(fmt.Sprint(",x", i), labels))
	}
	return file
}

type pairCluster struct{ soloCluster }

func (pairCluster) Status() cluster.Status {
	status := cluster.Status{Members: make([]cluster.MemberStatus, 2)}
	status.Members[0].Server, status.Members[1].Server = 1, 2
	return status
}

func TestInventoryMustFitTheSmallestServersMemory(t *testing.T) {
	large, _ := newAdmin(t)
	testtool.Must(t, large.Peers.Perform(t.Context(), &rpc.Call{Operation: ApplyInventory, Body: manySensors(30_000, 0)}).Into(new(Applied)))
	var backup bytes.Buffer
	testtool.Must(t, testtool.MustGet(large.Backup(large.Registry.State())).Save(&backup))
	for name, call := range map[string]*rpc.Call{
		"many rows":   {Operation: ApplyInventory, Body: manySensors(30_000, 0)},
		"many values": {Operation: ApplyInventory, Body: manySensors(10_000, 64)},
		"a patch":     {Operation: PatchInventory, Body: manySensors(10_000, 64)},
		"a backup":    {Operation: Restore, Body: backup.Bytes()},
	} {
		for memory, fits := range map[uint64]bool{70 << 20: false, 1 << 30: true} {
			a, _ := newAdmin(t)
			testtool.Must(t, a.Peers.Perform(t.Context(), &rpc.Call{Operation: ApplyInventory, Body: manySensors(10_000, 0)}).Into(new(Applied)))
			a.Memory, a.Cluster, call.Parameters = 1<<30, pairCluster{soloCluster{state: a.Registry}}, "dry_run=true&if_version=2"
			a.CallPeer = func(context.Context, int, *rpc.Call) (*rpc.Outcome, error) { return rpc.OutcomeOf(memory, nil), nil }
			err := a.Peers.Perform(t.Context(), call).Into(new(Applied))
			if fits != (err == nil) || !fits && !strings.Contains(err.Error(), "the smallest has 70") {
				t.Errorf("%s with %d MiB: %v", name, memory>>20, err)
			}
		}
	}
	large.Memory = 70 << 20
	if outcome := large.Peers.Perform(t.Context(), &rpc.Call{Operation: ApplyInventory, Body: manySensors(30_100, 0)}); outcome.Status != http.StatusOK {
		t.Errorf("a site that is too large already cannot be edited: %v", outcome.Into(nil))
	}
}

func TestReadingStopsOnceAFileHasOutgrownTheMemory(t *testing.T) {
	a, _ := newAdmin(t)
	a.Memory = 70 << 20
	call := &rpc.Call{Operation: ApplyInventory, Body: append(manySensors(10_000, 64), "a bad row\n"...)}
	if err := a.Peers.Perform(t.Context(), call).Into(nil); err == nil || !strings.Contains(err.Error(), "of memory") {
		t.Errorf("got %v", err)
	}
}

func TestEmptyServersTakeTheBackupOfASiteThatRanWithTheirMemory(t *testing.T) {
	large, host := newAdmin(t)
	testtool.Must(t, large.Peers.Perform(t.Context(), &rpc.Call{Operation: ApplyInventory, Body: manySensors(30_000, 0)}).Into(new(Applied)))
	state := testtool.MustGet(registry.New(func(*inventory.Site, uint64) {}, func(err error) { t.Error(err) }))
	empty := New(&Parts{Self: 1, Cluster: soloCluster{state: state}, Registry: state, Memory: 70 << 20}, host)
	if most := empty.LargestFile(t.Context(), Restore); most < registry.MaxBackup {
		t.Errorf("it takes only %d bytes", most)
	}
	testtool.Must(t, empty.Peers.Perform(t.Context(), &rpc.Call{Operation: Restore, Body: backupOf(large)}).Into(new(Applied)))
}
