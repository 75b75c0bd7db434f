package main

import (
	"fmt"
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

// Work is free here, so only the stops are to blame.
func TestKnownBugRobbedServersRefuseShortDeadlines(t *testing.T) {
	for _, c := range []struct {
		partitions int
		slowShare  float64
	}{{1, 0.05}, {4, 0}} {
		t.Run(fmt.Sprint(c.partitions, " partitions"), func(t *testing.T) {
			t.Parallel()
			s := usualScene()
			s.robbed, s.processes, s.slowness, s.partitions, s.slowShare = []float64{0.4, 0.5, 0.5}, 4, 0, c.partitions, c.slowShare
			s.longest = 140 * time.Millisecond // A small site needs longer stops to show it surely.
			s.robFrom, s.slowAt, s.until = workload.WarmUp-2*time.Second, workload.WarmUp, workload.WarmUp+6*time.Second
			w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.03, Duration: s.until + 5*time.Second, QPS: 300}))
			r := testtool.MustGet(s.play(w))
			if t.Log(r.summary()); r.verdict.Broken() > r.verdict.Late { // Now and then all three are stopped for a whole deadline.
				t.Errorf("a promise was broken:\n%v", r.verdict)
			}
			if len(r.bad) == 0 {
				t.Error("no query was refused needlessly, so update docs/known-issues.md")
			}
		})
	}
}
