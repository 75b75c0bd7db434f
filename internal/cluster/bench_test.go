package cluster

import (
	"slices"
	"sync"
	"testing"
	"time"
)

func reportTimes(b *testing.B, name string, times []time.Duration) {
	slices.Sort(times)
	for label, share := range map[string]float64{"p50": 0.5, "p99": 0.99, "max": 1} {
		b.ReportMetric(times[int(share*float64(len(times)-1))].Seconds()*1000, name+"-"+label+"-ms")
	}
}

func BenchmarkFailover(b *testing.B) {
	for _, fault := range []string{"stopped", "isolated"} {
		b.Run(fault, func(b *testing.B) {
			s := threeServers(b)
			var times []time.Duration
			for b.Loop() {
				time.Sleep(50 * ms)
				leader := s.settle()
				status, start := leader.Status(), time.Now()
				if fault == "isolated" {
					leader.mesh.Isolate(true)
				} else {
					leader.stop()
				}
				s.leaderAfter(status.Epoch)
				times = append(times, time.Since(start))
				leader.stop()
				s.start(status.Self)
				s.settle()
			}
			reportTimes(b, "lead", times)
		})
	}
}

func BenchmarkCommitAtThousandPerSecond(b *testing.B) {
	leader := threeServers(b).settle()
	var mu sync.Mutex
	var running sync.WaitGroup
	var times []time.Duration
	next := time.Now()
	for b.Loop() {
		next = next.Add(ms)
		time.Sleep(time.Until(next))
		running.Go(func() {
			start := time.Now()
			check(leader.Propose(b.Context(), make([]byte, 500), false))
			mu.Lock()
			defer mu.Unlock()
			times = append(times, time.Since(start))
		})
	}
	running.Wait()
	reportTimes(b, "commit", times)
}
