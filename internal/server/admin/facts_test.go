package admin

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

const (
	bothFacts = "reports_loss sole_master"
	bareMeter = "modbus://gw/holding/1?type=int16"
	bareFile  = "id,quantity,min,max,source\na,load,0,10," + bareMeter + "\nb,load,0,20,opc.tcp://plc?node=nsu=urn:p;i=1\n"
)

type securedHost struct{ *stubHost }

func (securedHost) Secured() bool { return true }

// upgradedSite has credentials, is at level 1, and has stored bareFile.
func upgradedSite(t *testing.T) *Admin {
	t.Helper()
	a, host := newAdmin(t)
	mustPerform(t, a, ApplyInventory, "", bareFile)
	a.host = securedHost{host}
	return a
}

func refusalOf(t *testing.T, a *Admin, operation, body string) string {
	t.Helper()
	before := a.Registry.State().Revision
	err := a.Peers.Perform(t.Context(), &rpc.Call{Operation: operation, Body: []byte(body)}).Into(new(Applied))
	if err == nil || a.Registry.State().Revision != before {
		t.Fatalf("%s took %.200q", operation, body)
	}
	return err.Error()
}

func wantText(t *testing.T, got string, parts ...string) {
	t.Helper()
	for _, part := range parts {
		if !strings.Contains(got, part) {
			t.Errorf("%q is not in:\n%s", part, got)
		}
	}
}

func TestOneShortRefusalListsAllThatAFileLacks(t *testing.T) {
	file := bytes.NewBufferString(bareFile)
	for i := range 900 {
		fmt.Fprintf(file, "m%d,load,0,9,modbus://gw%[1]d/holding/1?type=int16\n", i)
	}
	file.WriteString("r,load,0,9,iec104://rtu/1/1\n")
	got := refusalOf(t, upgradedSite(t), ApplyInventory, file.String())
	wantText(t, got, `modbus://, 900 sensors, such as "m0"`, "heartbeat=", "assume: reports_loss", "assume: sole_master", `iec104://, sensor "r"`)
	if strings.Contains(got, "opc.tcp") || len(got) > 2000 {
		t.Errorf("it is long, or blames a stored source:\n%s", got)
	}
}

func TestTrialTakesABareSourceAndSaysWhatItLacks(t *testing.T) {
	a, _ := newAdmin(t)
	var got Applied
	testtool.Must(t, a.Peers.Perform(t.Context(), &rpc.Call{Operation: ApplyInventory, Body: []byte(bareFile)}).Into(&got))
	wantText(t, got.Lacks.String(), `sensor "a"`, `sensor "b"`)
	mustPerform(t, a, RaiseLevel, "", `{"level":2}`)
}

func TestOnlyANewOrEditedSourceIsRefused(t *testing.T) {
	a := upgradedSite(t)
	mustPerform(t, a, PatchInventory, "", "id,max,station,feeder\na,11,yard,17\n")
	mustPerform(t, a, PatchInventory, "", "id,assume\na,sole_master\n")
	wantText(t, refusalOf(t, a, PatchInventory, "id,source\na,"+bareMeter+"&scale=2\n"), "reports_loss")
	wantText(t, refusalOf(t, a, SetCells, `{"where":"{id=\"a\"}","set":{"assume":""}}`), "sole_master")
	mustPerform(t, a, PatchInventory, "", "id,source,assume\na,"+bareMeter+"&scale=2,"+bothFacts+"\n")
}

// toldCluster has one server, which can work at level 2.
type toldCluster struct{ soloCluster }

func (toldCluster) Status() cluster.Status {
	return cluster.Status{Members: []cluster.MemberStatus{{Server: 1, Reachable: true}}}
}

func TestFactsWaitAsALabelUntilTheRaiseThatNeedsThem(t *testing.T) {
	a := upgradedSite(t)
	a.Cluster = toldCluster{soloCluster{state: a.Registry}}
	a.OwnLevels = func(context.Context) (*ServerLevels, error) { return &ServerLevels{Highest: wire.Level2}, nil }
	wantText(t, refusalOf(t, a, RaiseLevel, `{"level":2}`), "stays at level 1", `sensor "a"`, `sensor "b"`, "assume+=reports_loss")
	mustPerform(t, a, SetCells, "", `{"where":"{source=~\".+\"}","assume":"reports_loss"}`)
	var levels SiteLevels
	testtool.Must(t, a.Peers.Perform(t.Context(), &rpc.Call{Operation: ShowLevels}).Into(&levels))
	if len(levels.Lacks) != 1 || levels.Lacks[0].Word != "sole_master" {
		t.Errorf("the sources lack %v", levels.Lacks)
	}
	waiting := mustPerform(t, a, SetCells, "", `{"where":"{source=~\"modbus:.*\"}","assume":"sole_master"}`)
	if row := waiting.Site.Row("a"); row.Assume != "" || row.Label(inventory.WaitingFacts) != bothFacts {
		t.Fatalf("level 1 stores %+v", row.Sensor)
	}
	var export strings.Builder
	testtool.Must(t, sheet.Export(&export, waiting.Site, waiting.Point("")))
	if mustPerform(t, a, ApplyInventory, "", export.String()).Revision != waiting.Revision {
		t.Error("its own export changes the site")
	}

	raised := mustPerform(t, a, RaiseLevel, "", `{"level":2}`)
	if raised.Site.Sensor("a").Spec().Assume != bothFacts || len(raised.Site.LabelNames()) > 0 || raised.Site.Slices()[0].MarkedFrom(waiting.Site.Slices()[0]) {
		t.Errorf("level 2 stores %+v, and the labels %v", raised.Site.Sensor("a"), raised.Site.LabelNames())
	}
	edited := mustPerform(t, a, ApplyInventory, "", strings.Replace(export.String(), ",20,", ",21,", 1))
	if edited.Site.Sensor("a").Assume != bothFacts || edited.Site.Sensor("b").Limits.Hi != 21 {
		t.Errorf("an export from before the raise gives %+v", edited.Site.Sensor("a"))
	}
}

func TestRestoreKeepsFactsInTheFormOfItsSiteAndRefusesNoSource(t *testing.T) {
	lost := upgradedSite(t)
	mustPerform(t, lost, PatchInventory, "", "id,assume\na,"+bothFacts+"\n")
	for _, level := range []uint32{1, wire.Level2} {
		a, host := newAdmin(t)
		a.host = securedHost{host}
		a.Registry.Restore(nil)
		a.Registry.Apply(testtool.MustGet((&registry.Change{Level: level}).Encode()))
		site := mustPerform(t, a, Restore, "", string(backupOf(lost))).Site
		if row := site.Row("a"); row.Stated() != bothFacts || (row.Assume == "") != (level == 1) || site.Digest() != lost.Registry.State().Site.Digest() {
			t.Errorf("level %d stores %+v", level, row.Sensor)
		}
	}
}

func TestFirstInventoryOfANewSiteHasItsFactsInForce(t *testing.T) {
	a, _ := newAdmin(t)
	a.Registry.Restore(nil)
	a.FirstLevel = func() uint32 { return wire.Level2 }
	state := mustPerform(t, a, ApplyInventory, "", "id,quantity,min,max,source,assume\na,load,0,10,"+bareMeter+","+bothFacts+"\n")
	if state.Site.Sensor("a").Assume != bothFacts || state.Level != wire.Level2 {
		t.Errorf("level %d stores %+v", state.Level, state.Site.Sensor("a"))
	}
}

func TestOnlyAnAdministratorMayStateAFact(t *testing.T) {
	for _, column := range []string{inventory.FieldAssume, inventory.WaitingFacts} {
		changes := inventory.Changes{Edited: []inventory.Edit{{ID: "a", Columns: []string{"feeder", column}}}}
		if edit, _ := changes.BeyondLabels(); !slices.Equal(edit.Columns, []string{column}) {
			t.Errorf("an operator may change %s", column)
		}
	}
}
