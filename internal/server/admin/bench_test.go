package admin

import (
	"bytes"
	"flag"
	"fmt"
	"io"
	"runtime"
	"testing"

	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/testkit/testtool"
)

var benchSensors = flag.Int("sensors", 1_000_000, "the size of BenchmarkLargeSite's site")

// largeFile has 40 sensors to a station, and varied limits, costs and latencies.
func largeFile(sensors int) string {
	file := bytes.NewBufferString("id,station,quantity,unit,min,max,max_rate,cost,latency_ms,region,feeder\n")
	for i := range sensors {
		mixed := uint32(i) * 2654435761
		fmt.Fprintf(file, "f%d-%d,st%d,load,kW,0,%d,0.5,%d,%d,r%d,%[1]d\n", i/300, i%300, i/40, 80+mixed>>26, 1+mixed%11, mixed>>8%97, 4*i/sensors)
	}
	return file.String()
}

func liveBytes() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // The first only ages what is pooled.
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}

// BenchmarkLargeSite times the registry's leader alone, with no disk, peers or nodes. Give it -benchtime 1x or 3x.
func BenchmarkLargeSite(b *testing.B) {
	a, _ := newAdmin(b)
	a.PartitionSize = 125_000
	file, edits := largeFile(*benchSensors), 1000
	step := func(name string, do func(b *testing.B)) {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				do(b)
			}
		})
	}
	load := func(b *testing.B) {
		a.Registry.Restore(nil)
		mustPerform(b, a, ApplyInventory, "", file)
	}
	patch := func(column string) func(*testing.B) {
		return func(b *testing.B) {
			edits++
			mustPerform(b, a, PatchInventory, "", fmt.Sprintf("id,%s\nf7-7,%d\n", column, edits))
		}
	}
	empty := liveBytes()
	if step("import", load); a.Registry.State().Site.Size() != *benchSensors {
		load(b)
	}
	step("first edit", patch("max"))
	for _, column := range []string{"max", "feeder", "station"} {
		step(column, patch(column))
	}
	b.Run("snapshot", func(b *testing.B) {
		for b.Loop() {
			a.Registry.Apply(a.Registry.State().EncodePlacement(a.Registry.State().Placement)) // Any entry outdates the last snapshot.
			b.ReportMetric(float64(len(a.Registry.Snapshot()))/float64(*benchSensors), "stored-B/sensor")
		}
		b.ReportMetric((liveBytes()-empty)/float64(*benchSensors), "live-B/sensor")
	})
	snapshot := a.Registry.Snapshot()
	step("start", func(*testing.B) {
		testtool.MustGet(registry.Read(func(r *registry.Registry) error { r.Restore(snapshot); return nil }))
	})
	step("export", func(b *testing.B) { testtool.Must(b, sheet.Export(io.Discard, a.Registry.State().Site, 0)) })
	step("backup", func(b *testing.B) { testtool.Must(b, testtool.MustGet(a.Backup(a.Registry.State())).Save(io.Discard)) })
	step("apply", func(b *testing.B) {
		mustPerform(b, a, ApplyInventory, fmt.Sprint("if_version=", a.Registry.State().InventoryVersion), file)
	})
}
