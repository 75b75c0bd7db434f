package main

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

// A small site on slow cores fills an engine as a large one does.
func TestCallersDoNotGatherOnTheOneSteadyServer(t *testing.T) {
	s := usualScene()
	s.robbed, s.processes, s.slowness = []float64{0, 0.2, 0.2, 0.3, 0.3}, 4, 20
	s.robFrom, s.slowAt, s.until = time.Second, 6*time.Second, 10*time.Second
	w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.03, Duration: 15 * time.Second, QPS: 300}))
	r := testtool.MustGet(s.play(w))
	work := make([]time.Duration, len(s.robbed))
	for _, second := range r.busy[7:] {
		for i := range work {
			work[i] += second[i]
		}
	}
	if r.verdict.Broken() > 0 {
		t.Errorf("a promise was broken:\n%v", r.verdict)
	}
	if work[0] > slices.Max(work[1:])*7/4 {
		t.Errorf("the engines worked for %v", work)
	}
}
