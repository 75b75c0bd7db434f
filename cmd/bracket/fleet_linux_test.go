package main

import (
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestBenchKeepsThePromisesOverALossySensorLink(t *testing.T) {
	t.Parallel()
	w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: tinyScale / 4, QPS: 30, Duration: 10 * time.Second}))
	w.Faults = func() ([]workload.Fault, error) {
		return []workload.Fault{{Kind: workload.Restart, At: 3 * time.Second, For: time.Second, Stations: []string{w.Inventory.Stations[0].Name}}}, nil
	}
	dir, data := t.TempDir(), t.TempDir()
	testtool.Must(t, w.Write(dir))
	report, _ := reported(t, "bench", "--sensor-link", "--sensor-loss", "0.05", "--workload", dir,
		"--port", fmt.Sprint(testtool.Ports(t)), "--data", data, "--save", data+"/replies.gz")
	requireTruth(t, report)
	requireAudited(t, dir, data, report.Queries)
	served := string(testtool.MustGet(os.ReadFile(data + "/served-sensors.csv")))
	if linked := strings.Count(served, "sensor://"); linked != w.Inventory.Len() || report.Acknowledged == 0 || report.SensorCost == 0 {
		t.Errorf("%d of %d sensors were devices, with %d reports acknowledged at a cost of %v", linked, w.Inventory.Len(), report.Acknowledged, report.SensorCost)
	}
}

func TestDevicesAreUnheardWhenEveryDatagramIsLost(t *testing.T) {
	t.Parallel()
	report, _ := reported(t, "bench", "--sensor-link", "--sensor-loss", "1", "--scale", fmt.Sprint(tinyScale/4),
		"--qps", "10", "--duration", "2s", "--port", fmt.Sprint(testtool.Ports(t)))
	if report.Acknowledged > 0 || report.Refusals == 0 || report.Wrong > 0 {
		t.Errorf("%d reports were acknowledged:\n%v", report.Acknowledged, report.Result)
	}
}
