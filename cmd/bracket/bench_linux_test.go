package main

import (
	"bytes"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

func tinyWorkload(t *testing.T, length time.Duration, faults ...workload.Fault) (dir string) {
	t.Helper()
	w, err := workload.Builtin(1, workload.Options{Scale: tinyScale, QPS: 100, Duration: length})
	testtool.Must(t, err)
	w.Faults = func() ([]workload.Fault, error) { return faults, nil }
	dir = t.TempDir()
	testtool.Must(t, w.Write(dir))
	return dir
}

// reported runs a command that writes a report, and checks that its exit status agrees with it.
func reported(t *testing.T, args ...string) (report bench.Report, fields map[string]any) {
	t.Helper()
	path := filepath.Join(t.TempDir(), "report.json")
	cmd := program(t, append(args, "--report", path)...)
	cmd.Stdout, cmd.Stderr = t.Output(), t.Output()
	failure := cmd.Run()
	text, err := os.ReadFile(path)
	if err != nil || json.Unmarshal(text, &report) != nil || json.Unmarshal(text, &fields) != nil {
		t.Fatalf("no report: %v, %v", failure, err)
	}
	if report.Valid != (failure == nil) {
		t.Errorf("valid is %v, but the command ended with %v", report.Valid, failure)
	}
	return report, fields
}

// requireTruth leaves out lateness and needless refusals, which depend on the speed of the machine.
func requireTruth(t *testing.T, r bench.Report) {
	t.Helper()
	if r.Answers == 0 || r.Explained == 0 || r.Failed+r.Wrong+r.Stale+r.Backwards+r.Dropped > 0 {
		t.Fatalf("promises were broken, or never put to the test:\n%v", r.Result)
	}
}

// requireAudited has the audit judge the same run. Like requireTruth, it lets slowness pass.
func requireAudited(t *testing.T, workloadDir, data string, queries int) {
	t.Helper()
	records := testtool.MustGet(filepath.Glob(data + "/*.record"))
	said, _ := exec.CommandContext(t.Context(), "go", "run", "../../audit", "-workload", workloadDir, "-recordings", data+"/replies.gz",
		"-faults", workloadDir+"/faults.jsonl", "-inventory", data+"/served-sensors.csv", "-acks", strings.Join(records, ",")).CombinedOutput()
	broken := regexp.MustCompile(`(?m)^(wrong|too_wide|stale|backwards|dropped|malformed|not_tested): `)
	if !strings.Contains(string(said), fmt.Sprintf("\n%d queries", queries)) || broken.Match(said) {
		t.Errorf("the audit said:\n%s", said)
	}
}

func TestBenchKeepsThePromisesThroughEveryServerFault(t *testing.T) {
	t.Parallel()
	benchThroughEveryServerFault(t)
}

func TestPartitionsKeepThePromisesThroughEveryServerFault(t *testing.T) {
	t.Parallel()
	benchThroughEveryServerFault(t, "--servers", "4", "--partitions", "3")
}

func benchThroughEveryServerFault(t *testing.T, flags ...string) {
	t.Helper()
	var faults []workload.Fault
	for i, kind := range []workload.Kind{workload.Kill, workload.Pause, workload.Isolate, workload.Wipe, workload.Rewind, workload.Blackout} {
		faults = append(faults, workload.Fault{Kind: kind, At: time.Duration(2+2*i) * time.Second, For: 700 * time.Millisecond, Server: []int{workload.Leader, workload.RaftLeader}[i%2]})
	}
	dir, data := tinyWorkload(t, 15*time.Second, faults...), t.TempDir()
	report, fields := reported(t, append([]string{"bench", "--workload", dir, "--port", fmt.Sprint(testtool.Ports(t)), "--data", data, "--save", data + "/replies.gz"}, flags...)...)
	requireTruth(t, report)
	requireAudited(t, dir, data, report.Queries)
	if len(report.Faults) != len(faults) || report.Acknowledged == 0 || report.SensorCost == 0 || report.RSSMB == 0 {
		t.Errorf("a fault or a measurement is missing: %+v", report)
	}
	for _, name := range []string{
		"valid", "queries", "answers", "refusals", "wrong", "late", "late_at_sender", "stale", "backwards", "dropped", "bad_refusals",
		"p50_ms", "p99_ms", "p999_ms", "sensor_cost_per_s", "station_cost_per_s", "probes_per_s", "pushes_per_s",
		"field_bytes_per_s", "stream_bytes_per_s", "worst_second_cost", "warmup_cost", "server_cpu_cores", "server_rss_mb",
	} {
		if fields[name] == nil {
			t.Errorf("the report lacks %s", name)
		}
	}
}

func TestRealProcessesKeepMarksOfServiceAndSampledAfter(t *testing.T) {
	t.Parallel()
	w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: tinyScale, QPS: 50, Duration: 10 * time.Second}))
	for i := 0; i < w.Inventory.Len(); i += 37 {
		w.Inventory = testtool.MustGet(w.Inventory.WithOutOfService(w.Inventory.List()[i].ID, "repair"))
	}
	queries := testtool.MustGet(w.Queries())
	for i := range queries {
		if queries[i].SkipOutOfService = i%2 == 0; i%3 == 0 {
			queries[i].SampledAfter, queries[i].DeadlineMs = "now", 2500
		}
	}
	w.Queries = func() ([]workload.Query, error) { return queries, nil }
	w.Faults = func() ([]workload.Fault, error) {
		return []workload.Fault{{Kind: workload.Kill, At: 5 * time.Second, For: time.Second, Server: 1}}, nil
	}
	dir, data := t.TempDir(), t.TempDir()
	testtool.Must(t, w.Write(dir))
	report, _ := reported(t, "bench", "--workload", dir, "--port", fmt.Sprint(testtool.Ports(t)), "--data", data, "--save", data+"/replies.gz")
	requireTruth(t, report)
	requireAudited(t, dir, data, report.Queries)
	recording := testtool.MustGet(gzip.NewReader(bytes.NewReader(testtool.MustGet(os.ReadFile(data + "/replies.gz")))))
	lines := testtool.MustGet(io.ReadAll(recording))
	for _, tried := range []string{`"sampled_after":"now".*"status":"answer"`, `"skipped":\[`, `"reason":"unreachable"`} {
		if !regexp.MustCompile(tried).Match(lines) {
			t.Errorf("no reply has %s", tried)
		}
	}
}

func TestLoadIsJudgedAgainstTheWorkloadItIsGiven(t *testing.T) {
	t.Parallel()
	port, saved := testtool.Ports(t), filepath.Join(t.TempDir(), "saved")
	zero := fmt.Sprint(time.Now().UnixMilli())
	grid := []string{"--scale", fmt.Sprint(tinyScale), "--qps", "200", "--duration", "12s"}
	startUp(t, port, "--servers", "1", "--start-at", zero)
	live, _ := reported(t, append([]string{
		"load", "--server", fmt.Sprintf("127.0.0.1:%d", port), "--field", fmt.Sprintf("127.0.0.1:%d", port+99),
		"--start-at", zero, "--share", "2/2", "--plain", "--save", saved,
	}, grid...)...)
	requireTruth(t, live)
	if again, _ := reported(t, append([]string{"judge", saved}, grid...)...); again.String() != live.String() {
		t.Error("the saved replies were judged differently")
	}
	if other, _ := reported(t, append([]string{"judge", saved, "--seed", "2"}, grid...)...); other.Wrong == 0 {
		t.Error("the replies passed as true of another grid")
	}
	said, err := program(t, "judge", saved, "--clock-error", "1ms", "--skew", "3ms").CombinedOutput()
	if err == nil || !strings.Contains(string(said), "at most twice") {
		t.Errorf("a skew that the clocks cannot have gave %v: %s", err, said)
	}
}

func TestWitnessReportsItsOwnFreezeAndEndsWithItsInput(t *testing.T) {
	t.Parallel()
	witness := program(t, "witness", fmt.Sprint(time.Now().UnixMicro()))
	input, output := testtool.MustGet(witness.StdinPipe()), testtool.MustGet(witness.StdoutPipe())
	testtool.Must(t, witness.Start())
	const pause = 100 * time.Millisecond
	seen := make(chan struct{})
	go func() {
		defer close(seen)
		var f check.Freeze
		for lines := json.NewDecoder(output); f.Until-f.From < pause/2; {
			if err := lines.Decode(&f); err != nil {
				t.Errorf("no freeze was reported: %v", err)
				return
			}
		}
	}()
	// A pause that comes before its first nap goes unseen, so they are repeated.
	testtool.Eventually(t, "a pause is reported", func() bool {
		testtool.Must(t, witness.Process.Signal(syscall.SIGSTOP))
		time.Sleep(pause)
		testtool.Must(t, witness.Process.Signal(syscall.SIGCONT))
		select {
		case <-seen:
			return true
		case <-time.After(pause):
			return false
		}
	})
	testtool.Must(t, errors.Join(input.Close(), witness.Wait()))
}
