package evidence

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

// BenchmarkTakingFrames has the stations of a site that fits no cache speak in random order, once in each sample.
func BenchmarkTakingFrames(b *testing.B) {
	const stations, each, inBatch, inTick = 8000, 25, 32, 512
	var sensors []inventory.Sensor
	for i := range stations * each {
		sensors = append(sensors, inventory.Sensor{ID: fmt.Sprintf("%06d", i), Station: fmt.Sprint("s", i/each), Quantity: "load", Limits: limits, Period: time.Second, MaxRate: math.Inf(1), Cost: 1})
	}
	inv := testtool.MustGet(inventory.New(sensors, nil))
	for _, c := range []struct {
		name            string
		reports, helped bool
	}{{"vouches", false, false}, {"reports", true, false}, {"reports with helpers", true, true}} {
		b.Run(c.name, func(b *testing.B) {
			s, order := &bench{Store: NewStore(inv, LayoutOf(inv))}, rand.New(rand.NewPCG(1, 1)).Perm(stations)
			s.Open(0)
			framesOf := func(k int64) (frames []wire.Frame) {
				for _, station := range order {
					f := wire.Frame{Station: inv.Stations[station].Name, Incarnation: 1, Seq: uint64(k + 1), Snapshot: k == 0, Digest: s.stations[station].WantedDigest, Sampling: midway(k), Vouch: &wire.Vouch{Through: midway(k)}}
					for i := uint16(0); i < each && (k == 0 || c.reports); i++ {
						f.Reports = append(f.Reports, wire.Report{Sensor: i, Seq: uint32(k + 1), Sample: k, Values: []float64{50}, Promise: wire.Promise{Number: uint32(2*k + 2), Start: k, Lo: 45, Hi: 55}})
					}
					frames = append(frames, f)
				}
				return frames
			}
			s.take(0, framesOf(0)...)
			for k := int64(1); b.Loop(); k++ {
				b.StopTimer()
				frames := framesOf(k)
				b.StartTimer()
				for tick := range slices.Chunk(frames, inTick) {
					if c.helped {
						s.GatherFrames(0)
					}
					for batch := range slices.Chunk(tick, inBatch) {
						s.take(k, batch...)
					}
					s.FinishFrames(s)
				}
			}
			if last := s.sensors[len(s.sensors)-1].LatestSample; last != int64(b.N) {
				b.Fatalf("the evidence ends at sample %d of %d", last, b.N)
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*stations), "ns/frame")
		})
	}
}
