package check

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// From second 10 on something is wrong with c, which last read 30. The other two add up to 61.
func TestOnDemandSensorNeedNotShowWhatNobodyRead(t *testing.T) {
	cut := workload.Fault{Kind: workload.Cut, At: 10 * time.Second, For: time.Minute}
	sensorCut, stationCut := cut, cut
	sensorCut.Sensors, stationCut.Stations = []string{"c"}, []string{"s3"}
	for _, c := range []struct {
		name               string
		reading            float64
		faults             []workload.Fault
		periodic, onDemand string
	}{
		{"cut alone", 30, []workload.Fault{sensorCut}, "dropped", ""},
		{"cut with its station", 30, []workload.Fault{stationCut}, "dropped", "dropped"},
		{"bad reading", math.NaN(), nil, "wrong", ""},
		{"outside its limits", 101, nil, "dropped", ""},
	} {
		for read, want := range map[string]string{"": c.periodic, inventory.OnDemand: c.onDemand} {
			run := smallRun(t, asked(20100, "sum(load)", 100, 71, 161))
			run.Inventory.List()[2].Read, run.Faults = read, c.faults
			run.Truth[2].Values = append(slices.Repeat([]float64{30}, 10), c.reading)
			if r := Judge(run); len(r.Offences) > 0 != (want != "") || want != "" && r.Offences[0].Kind != want {
				t.Errorf("%s, read %q: want %q, got %v", c.name, read, want, r)
			}
		}
	}
}
