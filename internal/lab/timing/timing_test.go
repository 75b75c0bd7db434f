package timing

import (
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

const milli, sec, fields = time.Millisecond, time.Second, 20

var zero = time.Unix(1000, 0)

// site has a station for each field host, with one sensor. The last is 200 ms away, and the others take no time.
func site() *check.Run {
	sensors := make([]inventory.Sensor, fields)
	for i := range sensors {
		name := fmt.Sprintf("s%02d", i)
		sensors[i] = inventory.Sensor{ID: name, Station: name, Quantity: "load", Limits: interval.Interval{Hi: 100}, Period: sec, MaxRate: math.Inf(1), Cost: 1}
	}
	sensors[fields-1].Latency = 200 * milli
	return &check.Run{Inventory: testtool.MustGet(inventory.New(sensors, nil)), Truth: make([]workload.Series, fields), WarmUp: 30 * sec}
}

// troubledRun has a parting of the first two field hosts, the loss of server 2, and a blackout.
// In each phase the nth field host takes n times some step. The last is robbed of half its time, and the others are idle.
func troubledRun(t *testing.T) *Table {
	t.Helper()
	run, dir := site(), t.TempDir()
	logs := &hostlog.Run{Schedule: hostlog.Schedule{Zero: zero, End: zero.Add(300 * sec)}, Events: map[string][]hostlog.Event{}}
	note := func(name string, kind hostlog.Kind, at time.Duration) {
		reading := &hostlog.Reading{Schedule: logs.Schedule, Clock: hostlog.Offset{WithinMs: 0.5}}
		logs.Events[name] = append(logs.Events[name], hostlog.Event{Kind: kind, At: zero.Add(at), Reading: reading})
	}
	life := func(name string, started, took time.Duration) {
		note(name, hostlog.Started, started)
		note(name, hostlog.Loaded, started+took)
	}
	run.Faults = []workload.Fault{
		{Kind: workload.Cut, At: 50 * sec, For: 30 * sec, Stations: []string{"s00"}}, {Kind: workload.Cut, At: 51 * sec, For: 30 * sec, Stations: []string{"s01"}},
		{Kind: workload.Kill, At: 120 * sec, For: 20 * sec, Server: 2}, {Kind: workload.Blackout, At: 200 * sec, For: 11 * sec},
	}
	for n := 1; n <= 3; n++ {
		name, back := fmt.Sprint("server", n), time.Duration(210+n)*sec
		logs.Hosts = append(logs.Hosts, launch.Host{Name: name, Role: launch.Server, Number: n})
		if life(name, -60*sec, 3*sec); n == 2 {
			life(name, 140*sec, sec)
		}
		life(name, back, 2*sec)
		run.Faults = append(run.Faults, workload.Fault{Kind: workload.Kill, At: 200 * sec, For: back - 200*sec, Server: n})
	}
	var readings [][]sim.Reading
	for n := 1; n <= fields; n++ {
		step := time.Duration(n) * milli
		host := launch.Host{Name: fmt.Sprint("field", n), Role: launch.Field, Number: n}
		logs.Hosts = append(logs.Hosts, host)
		life(host.Name, -900*sec, 99*sec) // That was an earlier run.
		life(host.Name, -50*sec, 100*step)
		note(host.Name, hostlog.Joined, -10*sec)
		run.Acks = append(run.Acks, check.Ack{Sensor: int32(n - 1), At: -10*sec + 50*step}, check.Ack{Sensor: int32(n - 1), At: sec})
		passed := []sim.Milestones{{Linked: -10*sec + step, Resumed: -9 * sec}, {Linked: 140*sec + 10*step}, {Linked: 213*sec + 20*step}}
		if n <= 2 {
			passed = append(passed, sim.Milestones{Resumed: 79*sec + 1300*step, Left: map[int]time.Duration{2: 120*sec + 40*step}})
		}
		if n > 1 { // The first never comes back.
			passed = append(passed, sim.Milestones{Resumed: 212*sec + milli}, sim.Milestones{Resumed: 212*sec + 200*step})
		}
		readings = append(readings, nil)
		for _, m := range passed {
			readings[n-1] = append(readings[n-1], sim.Reading{Milestones: m})
		}
		sample := hostlog.CPUSample{From: zero.Add(-60 * sec), Until: zero.Add(300 * sec), CPU: hostlog.CPU{hostlog.Idle: 360}}
		if n == fields {
			sample.CPU = hostlog.CPU{hostlog.Computing: 180, hostlog.Stolen: 180}
		}
		testtool.Must(t, os.WriteFile(host.File(dir, launch.CPUFile), append(sample.AppendLine(nil), "1000200 20"...), 0o600))
	}
	return Measure(testtool.MustGet(ReadLogs(dir, logs, run.Faults)), run, readings, 300*sec)
}

func TestPhasesSayWhenHostsFinishedAndWhoWasLast(t *testing.T) {
	table := troubledRun(t)
	var got []string
	for _, p := range table.Phases {
		got = append(got, fmt.Sprint(p.Name, " ", p.Hosts, p.HalfMs, p.NinetyMs, p.LastMs, p.LimitMs, " ", p.Last[0].Name, " ", p.Unfinished))
	}
	want := []string{
		"start: server loaded 3 3000 3000 3000 0 server3 0",
		"start: field loaded 20 1000 1800 2000 1000 field20 0",
		"start: linked to all 20 10 18 20 3 field20 0",
		"start: every sensor heard 20 500 900 1000 205 field20 0",
		"parting: stations heard 2 300 600 600 4 field2 0",
		"loss: stations moved 2 40 80 80 1 field2 0",
		"loss: server loaded 1 1000 1000 1000 0 server2 0",
		"loss: linked to all 20 100 180 200 3 field20 0",
		"blackout: server loaded 3 2000 2000 2000 0 server3 0",
		"blackout: stations heard 20 2200 3800 88000 4 field1 1",
		"blackout: linked to all 20 200 360 400 3 field20 0",
	}
	if !slices.Equal(got, want) {
		t.Fatalf("got\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	heard, together := table.Phases[3], Cores{Computing: 0.025, Stolen: 0.025, Idle: 0.95}
	if last := heard.Last[0]; last.Cores.Stolen != 0.5 || last.SlowestTripMs != 200 || heard.Median.Cores.Idle != 1 || heard.Cores[launch.Field] != together {
		t.Errorf("nothing shows why the last host was last: %+v", heard)
	}
	if table.SteadyS != 20+29+50+77 || table.Steady[launch.Field] != together {
		t.Errorf("it was steady for %g s, with %+v", table.SteadyS, table.Steady)
	}
	if text := table.String(); !strings.Contains(text, "1 NEVER finished") {
		t.Errorf("the text hides a host that did not finish:\n%s", text)
	}
}

func TestLimitWaitsOnlyForSensorsThatMustBeHeard(t *testing.T) {
	for _, c := range []struct {
		query       string
		accuracy    float64
		sent        time.Duration
		least, most time.Duration
	}{
		{"sum(load)", 99, 40 * sec, 50 * milli, 200 * milli},
		{"min(load)", 50, 40 * sec, 50 * milli, 200 * milli},
		{"count(load > 5)", 0, 40 * sec, 50 * milli, 200 * milli},
		{"sum(load)", 99, 40*sec + 500*milli, 2 * milli, 2 * milli},
		{"sum(load)", 100, 40 * sec, 2 * milli, 2 * milli},
		{"avg(load)", 5, 40 * sec, 2 * milli, 2 * milli},
		{"count(load > 5)", 1, 40 * sec, 2 * milli, 2 * milli},
	} {
		r := &check.Record{Sent: c.sent, Request: api.Request{Query: c.query, Accuracy: api.Within(c.accuracy)}, Reply: new(api.Reply)}
		if limit := newLimits(site(), milli).of(r); limit < c.least || limit > c.most {
			t.Errorf("%+v has the limit %v", c, limit)
		}
	}
}

func TestSlowestQueriesHaveTheirOwnWaits(t *testing.T) {
	run := site()
	for i := range 1000 {
		r := check.Record{Sent: 40 * sec, Received: 40*sec + 10*milli, Request: api.Request{Query: "sum(load)", DeadlineMs: 200, Timed: i%2 == 0}}
		if r.Reply = (&api.Reply{Waits: &api.Waits{Barrier: 7}}); i < 4 {
			r.Received, r.Reply.Waits = 40*sec+190*milli, nil
		} else if i < 10 {
			r.Received, r.Reply.Waits = 40*sec+100*milli, &api.Waits{Probes: 95}
		}
		run.Records = append(run.Records, r)
	}
	classes := (&study{run: run}).requests([]span{{30 * sec, 60 * sec}})
	if len(classes) != 2 || classes[1].Kind != "sum" || classes[1].Typical.Ms != 10 {
		t.Fatalf("got %+v", classes)
	}
	if c := classes[1]; !maps.Equal(c.Typical.Waits, map[string]float64{"network": 3, "barrier": 7}) ||
		!maps.Equal(c.Slowest.Waits, map[string]float64{"network": 3, "probes": 57, "unfinished": 76}) {
		t.Errorf("got %+v", c)
	}
}
