package sheet

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

const readHeader = "id,quantity,min,max,max_rate,source,read\n"

func TestReadColumnGivesEachSensorItsKind(t *testing.T) {
	v := mustRead(t, readHeader+"a,load,0,9,1,modbus://m:502/holding/0?type=int16,On demand\nb,load,0,9,1,,on_demand\nc,load,0,9,,,periodic\nd,load,0,9,1,,\n")
	for i, want := range []struct {
		id   string
		kind wire.Kind
	}{{"c", wire.Periodic}, {"d", wire.Periodic}, {"b", wire.Stepped}, {"a", wire.Live}} {
		if s := &v.List()[i]; s.ID != want.id || s.Spec().Kind != want.kind {
			t.Errorf("sensor %d is %s of kind %d, want %v", i, s.ID, s.Kind(), want)
		}
	}
	checkRoundTrips(t, v)
}

func TestWhatCannotBeReadOnDemandIsRefused(t *testing.T) {
	for row, want := range map[string]string{
		"a,load,0,9,,,on_demand": "needs a max_rate",
		"a,load,0,9,1,,yes":      "label:read",
		"a,heat,0,9,0.05,modbus://m:502/input/0?type=uint16,on_demand":    "raise period_ms to 20000",
		"a,open,0,1,1,modbus://m:502/coil/0,on_demand":                    "a bit can change at any time",
		"a,open,0,1,1,modbus://m:502/input/0?type=uint16&bit=3,on_demand": "a bit can change at any time",
	} {
		if _, err := Read(strings.NewReader(readHeader + row)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", row, err, want)
		}
	}
}

func TestLabelNamedReadStaysALabel(t *testing.T) {
	sensor := inventory.Defaults
	sensor.ID, sensor.Quantity, sensor.MaxRate = "a", "load", 1
	labelled := testtool.MustGet(inventory.New([]inventory.Sensor{sensor}, map[string][]string{"read": {inventory.OnDemand}}))
	checkRoundTrips(t, labelled)
	if again := mustRead(t, exported(t, labelled)); again.Label(0, "read") != inventory.OnDemand || again.List()[0].Kind() != wire.Periodic {
		t.Errorf("the label became %+v", again.List()[0])
	}
	sensor.Read = inventory.OnDemand
	if testtool.MustGet(inventory.New([]inventory.Sensor{sensor}, nil)).Digest() == labelled.Digest() {
		t.Error("the label and the column give one digest")
	}
}
