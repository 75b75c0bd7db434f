package fleet

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

func inventoryOf(t *testing.T, rows string) *inventory.Inventory {
	t.Helper()
	path := filepath.Join(t.TempDir(), "sensors.csv")
	testtool.Must(t, os.WriteFile(path, []byte("id,station,quantity,unit,min,max,max_rate,source,read,zone\n"+rows), 0o600))
	return testtool.MustGet(sheet.ReadFile(path))
}

func TestOnlyTheSourcesOfSimulatedPeriodicSensorsChange(t *testing.T) {
	v := inventoryOf(t, `a,north,load,kW,0,9,1,,,east
b,north,load,kW,0,9,1,sensor://pole/b,,west
c,north,load,kW,0,9,1,sensor://pole/c,,west
d,north,load,kW,0,9,1,,`+inventory.OnDemand+`,east
e,south,load,kW,0,9,1,,,west
`)
	f := testtool.MustGet(Of(v))
	if len(f.Devices) != 3 || len(f.Devices[1].Points) != 2 || f.Devices[2].Station != 1 {
		t.Errorf("the devices are %+v", f.Devices)
	}
	for id := range int32(v.Len()) {
		before, after := v.At(id), f.Inventory.At(id)
		if changed := before.Source != after.Source; changed != (before.ID == "a" || before.ID == "e") {
			t.Errorf("%s has the source %q", before.ID, after.Source)
		}
		if after.Source = before.Source; after != before || f.Inventory.Label(id, "zone") != v.Label(id, "zone") {
			t.Errorf("%+v became %+v", before, after)
		}
	}
}

func TestADeviceInTwoStationsIsRefused(t *testing.T) {
	_, err := Of(inventoryOf(t, "a,north,load,kW,0,9,1,sensor://pole/a,,east\nb,south,load,kW,0,9,1,sensor://pole/b,,east\n"))
	if err == nil || !strings.Contains(err.Error(), "north and south") {
		t.Errorf("got %v", err)
	}
}
