package admin

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

// tenToAStation is a file of so many sensors.
func tenToAStation(sensors int) string {
	file := "id,station,quantity,min,max,feeder\n"
	for i := range sensors {
		file += fmt.Sprintf("s%d,st%d,load,0,10,%d\n", i, i/10, i/20)
	}
	return file
}

func mustPerform(t testing.TB, a *Admin, operation, parameters, body string) *registry.State {
	t.Helper()
	if outcome := a.Peers.Perform(t.Context(), &rpc.Call{Operation: operation, Parameters: parameters, Body: []byte(body)}); outcome.Status != http.StatusOK {
		t.Fatalf("%s got %d %s", operation, outcome.Status, outcome.Body)
	}
	return a.Registry.State()
}

func TestEditsOfASplitSiteRebuildOnlyTheirSlices(t *testing.T) {
	a, _ := newAdmin(t)
	a.PartitionSize = 20
	state := mustPerform(t, a, ApplyInventory, "retire=2", tenToAStation(80))
	for _, step := range []struct{ operation, body, rebuilt string }{
		{ApplyInventory, tenToAStation(90), "[4]"},
		{ApplyInventory, tenToAStation(100), "[4 5]"},
		{PatchInventory, "id,max\ns25,11\n", "[2]"},
		{PatchInventory, "id,station\ns0,st9\n", "[1 5]"},
		{PatchInventory, "id,station\ns25,new\ns45,new\n", "[2 3]"},
	} {
		next := mustPerform(t, a, step.operation, "", step.body)
		var rebuilt []uint64
		for partition := range next.Site.ChangedSince(state.Site) {
			rebuilt = append(rebuilt, partition)
		}
		if fmt.Sprint(rebuilt) != step.rebuilt || next.InventoryVersion != state.InventoryVersion+1 {
			t.Fatalf("version %d rebuilt %v, not %s", next.InventoryVersion, rebuilt, step.rebuilt)
		}
		state = next
	}
	copied := testtool.MustGet(registry.Read(func(r *registry.Registry) error { r.Restore(a.Registry.Snapshot()); return nil }))
	for partition, v := range state.Site.Slices() {
		if got := copied.Site.Slices()[partition]; got.Digest() != v.Digest() || !maps.Equal(got.Rosters(), state.Site.Rosters()) || copied.PartitionSize != 20 {
			t.Errorf("a snapshot gives another partition %d", partition)
		}
	}
}

func TestLeaderSplitsAStoredSiteWithoutEditingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, _ := newAdmin(t)
		a.Registry.Restore(nil)
		before := mustPerform(t, a, ApplyInventory, "", tenToAStation(80))
		var export strings.Builder
		testtool.Must(t, sheet.Export(&export, before.Site, before.Point("")))

		a.PartitionSize = 20
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		a.KeepSplit(ctx)
		after := a.Registry.State()
		if len(after.Site.Slices()) != 5 || after.Revision != before.Revision+1 {
			t.Fatalf("%d slices at revision %d", len(after.Site.Slices()), after.Revision)
		}
		if !bytes.Equal(testtool.MustGet(before.Backup(nil)), testtool.MustGet(after.Backup(nil))) || len(after.History) == 0 || after.History[0].Everything {
			t.Error("the split counts as an edit")
		}
		mustPerform(t, a, ApplyInventory, "", strings.Replace(export.String(), ",0,10,", ",0,11,", 1))
	})
}

func TestOnlyALargeSiteIsSplitUnasked(t *testing.T) {
	a, _ := newAdmin(t)
	a.Registry.Restore(nil)
	var file strings.Builder
	file.WriteString("id,station,quantity,min,max\n")
	for i := range 300_000 {
		fmt.Fprintf(&file, "s%d,st%d,load,0,10\n", i, i/500)
	}
	if state := mustPerform(t, a, ApplyInventory, "", file.String()); state.Site.IsSplit() || state.MayNeedSplit(0) {
		t.Fatal("a site that one core can plan for is split")
	}
	file.WriteString("another,st0,load,0,10\n")
	stored := registry.State{Site: inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(file.String()))))}
	if change := testtool.MustGet(stored.NewSplit(0)); !stored.MayNeedSplit(0) || change == nil || len(change.Slices) != 4 {
		t.Error("a large site that an earlier release stored is not split in three")
	}
	if change := testtool.MustGet(stored.NewSplit(inventory.MaxPartitionSensors)); change.SetsSite() {
		t.Error("an operator cannot keep it whole")
	}
	if state := mustPerform(t, a, ApplyInventory, "", file.String()); len(state.Site.Slices()) != 4 || state.PartitionSize != 0 || state.MayNeedSplit(0) {
		t.Errorf("a site that has grown has %d slices, of a chosen size of %d", len(state.Site.Slices()), state.PartitionSize)
	}
}
