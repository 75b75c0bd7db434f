package admin

import (
	"context"
	"testing"

	"halden.example/bracket/internal/model/wire"
)

func TestSensorThatAnOlderProgramWouldMisreadWaitsForLevel2(t *testing.T) {
	const file = "id,quantity,min,max,read\na,load,0,9,when_asked\nb,load,0,9,\n"
	a := upgradedSite(t)
	a.Cluster = toldCluster{soloCluster{state: a.Registry}}
	a.OwnLevels = func(context.Context) (*ServerLevels, error) { return &ServerLevels{Highest: wire.Level2}, nil }
	for operation, body := range map[string]string{
		ApplyInventory: file, PatchInventory: "id,read\na,When asked\n", SetCells: `{"where":"{id=\"a\"}","set":{"read":"when_asked"}}`,
	} {
		wantText(t, refusalOf(t, a, operation, body), `sensor "a" is read when_asked`, "bracket level raise 2")
	}
	const dnp3 = "a,load,0,9,sole_master,dnp3://rtu/10/analog/1?master=3\n"
	for _, operation := range []string{ApplyInventory, PatchInventory} {
		wantText(t, refusalOf(t, a, operation, "id,quantity,min,max,assume,source\n"+dnp3), `sensor "a" is read over DNP3`)
	}
	mustPerform(t, a, ApplyInventory, "", "id,quantity,min,max\na,load,0,9\nb,load,0,9\n")
	mustPerform(t, a, RaiseLevel, "", `{"level":2}`)
	if !mustPerform(t, a, ApplyInventory, "", file).Site.Sensor("a").Spec().WhenAsked() {
		t.Error("level 2 does not read it when asked")
	}
}
