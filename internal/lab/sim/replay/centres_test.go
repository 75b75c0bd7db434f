package replay

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestDistanceAndALostCentreCostTimeButBreakNoPromise(t *testing.T) {
	const from, until, trip = 4 * time.Second, 7 * time.Second, 10 * time.Millisecond
	w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.01, Duration: until + 2*time.Second, QPS: 300}))
	meanWait := func(c Centres, plain bool) time.Duration {
		c.OfServer = []string{"north", "north", "south", "south", "west"}
		result := testtool.MustGet(Run(t.Context(), w, Options{Servers: 5, Centres: c, Plain: plain, ExplainEvery: 20}))
		if v := result.Verdict; v.Broken() > 0 || v.Answers < v.Queries*8/10 {
			t.Errorf("%+v: %s", c, v)
		}
		var waited, queries time.Duration
		for _, r := range result.Records {
			if from <= r.Sent && r.Sent < until {
				waited, queries = waited+r.Received-r.Sent, queries+1
			}
		}
		return waited / queries
	}
	apart, lost := Centres{RoundTrip: trip}, Centres{RoundTrip: trip, Lost: "north", LostAt: from, LostFor: until - from}
	if near, far := meanWait(Centres{}, false), meanWait(apart, false); far < near+trip {
		t.Errorf("replies take %v side by side and %v apart, though every barrier must cross between centres", near, far)
	}
	// Two in five plain calls begin at a silent server, and wait 40 ms or more for each.
	if library, plain := meanWait(lost, false), meanWait(lost, true); plain < library+20*time.Millisecond {
		t.Errorf("without a centre, replies take %v through a library and %v plainly", library, plain)
	}
}

func TestMistakenCentresAreExplained(t *testing.T) {
	w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.01, Duration: time.Second, QPS: 10}))
	three := []string{"a", "b", "c"}
	for want, c := range map[string]Centres{
		"2 names and --servers is 3": {OfServer: three[:2]},
		"0 names and --servers is 3": {RoundTrip: time.Millisecond},
		"negative":                   {OfServer: three, RoundTrip: -1},
		`"d", which is not`:          {OfServer: three, Lost: "d"},
		"at least two centres":       {OfServer: []string{"a", "a", "a"}, Lost: "a"},
		"the last query":             {OfServer: three, Lost: "a", LostAt: time.Minute, LostFor: time.Second},
	} {
		if _, err := Run(t.Context(), w, Options{Servers: 3, Centres: c}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%+v gives %v, not %q", c, err, want)
		}
	}
}

func TestLossAndReturnOfADistantCentreRefuseLittle(t *testing.T) {
	const from, until = 8 * time.Second, 14 * time.Second
	w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.05, Duration: until + 2*time.Second, QPS: 400}))
	c := Centres{OfServer: []string{"a", "b", "c"}, RoundTrip: 20 * time.Millisecond, Near: true, Lost: "a", LostAt: from, LostFor: until - from}
	for _, run := range []struct {
		Options
		most int
	}{{Options{}, 3}, {Options{Plain: true, Partitions: 2}, 5}} {
		run.Servers, run.Centres = 3, c
		result, refusals := testtool.MustGet(Run(t.Context(), w, run.Options)), 0
		for _, n := range result.ServerFaults[0].Refusals {
			refusals += n
		}
		if refusals > run.most || result.Verdict.Broken() > 0 {
			t.Errorf("%+v: %d refusals, and %s", run, refusals, result.Verdict)
		}
	}
}

func TestSlowedSensorsDoNotHoldUpTheirNeighboursBetweenDistantCentres(t *testing.T) {
	const from, length = workload.WarmUp, 4 * time.Second
	w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.03, Duration: from + length, QPS: 300}))
	slow := workload.Fault{At: from, For: length, Kind: workload.Slow, Latency: 400 * time.Millisecond}
	for sensor := 0; sensor < w.Inventory.Len(); sensor += 20 {
		slow.Sensors = append(slow.Sensors, w.Inventory.ID(int32(sensor)))
	}
	w.Faults = func() ([]workload.Fault, error) { return []workload.Fault{slow}, nil }
	c := Centres{OfServer: []string{"north", "north", "south", "south", "west"}, RoundTrip: 20 * time.Millisecond}
	if v := testtool.MustGet(Run(t.Context(), w, Options{Servers: 5, Centres: c})).Verdict; !v.Valid {
		t.Error(v)
	}
}
