package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/timing"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

// Linux gives loopback many addresses, and each stands for a host here.
const sevenHosts = `127.0.0.1 sender
127.0.0.2 sender
127.0.0.3 server
127.0.0.4 server
127.0.0.5 server
127.0.0.6 field 2
127.0.0.7 field
`

// hostsRun is a run on sevenHosts, in which each host has folders of its own.
type hostsRun struct {
	t                     *testing.T
	dir, list, site, grid string
	port                  int
}

func (r *hostsRun) results(host int) string { return fmt.Sprintf("%s/results-%d", r.dir, host) }

func (r *hostsRun) start(host int, flags ...string) *exec.Cmd {
	name := fmt.Sprint("127.0.0.", host)
	cmd := program(r.t, append([]string{
		"hosts", "run", r.list, "--as", name, "--listen", name, "--workload", r.grid, "--site", r.site,
		"--results", r.results(host), "--data", filepath.Join(r.dir, name), "--port", fmt.Sprint(r.port),
	}, flags...)...)
	cmd.Stdout, cmd.Stderr = r.t.Output(), r.t.Output()
	testtool.Must(r.t, cmd.Start())
	return cmd
}

func (r *hostsRun) awaitZero(host int) time.Time {
	for began := time.Now(); time.Since(began) < 2*time.Minute; time.Sleep(20 * time.Millisecond) {
		if text, err := os.ReadFile(r.results(host) + "/zero"); err == nil {
			return time.UnixMilli(testtool.MustGet(strconv.ParseInt(strings.TrimSpace(string(text)), 10, 64)))
		}
	}
	r.t.Fatal("no time zero was announced")
	return time.Time{}
}

// requireTimes judges no time, only that each source was heard.
func requireTimes(t *testing.T, table *timing.Table) {
	t.Helper()
	hosts := map[string]int{}
	for _, p := range table.Phases {
		hosts[p.Name] = p.Hosts - p.Unfinished
	}
	for name, want := range map[string]int{"server loaded": 3, "field loaded": 2, "sender loaded": 2, "linked to all": 2, "every sensor heard": 2} {
		if hosts["start: "+name] != want {
			t.Errorf("want %d hosts in the phase %q, got %v", want, name, hosts)
		}
	}
	sampled := slices.ContainsFunc(table.Phases, func(p timing.Phase) bool { return p.Cores[launch.Server].Computing > 0 })
	if _, restarted := hosts["loss: server loaded"]; !restarted || !sampled {
		t.Errorf("the restart or the servers' cores were not measured:\n%s", table)
	}
}

func TestHostsRunTheirRolesAndAreJudgedTogether(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	r := &hostsRun{t, dir, dir + "/hosts", dir + "/site", tinyWorkload(t, 12*time.Second), testtool.Ports(t)}
	testtool.Must(t, os.WriteFile(r.list, []byte(sevenHosts), 0o600))
	testtool.Must(t, os.WriteFile(dir+"/ordered", []byte("4s kill 127.0.0.3\n"), 0o600))
	if said, err := program(t, "hosts", "prepare", r.list, "--workload", r.grid, "--site", r.site).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	other := program(t, "hosts", "run", r.list, "--as", "127.0.0.1", "--scale", "0.1", "--duration", "1s", "--site", r.site, "--results", r.results(1))
	if said, err := other.CombinedOutput(); err == nil || !strings.Contains(string(said), "another workload") {
		t.Errorf("a sender with another workload gave %v: %s", err, said)
	}
	first, hosts := r.start(1, "--ordered", dir+"/ordered", "--clock-error", "1ms", "--report", dir+"/report"), map[int]*exec.Cmd{}
	for host := 2; host <= 6; host++ {
		hosts[host] = r.start(host)
	}
	time.Sleep(3 * time.Second)
	if _, err := os.Stat(r.results(1) + "/zero"); err == nil {
		t.Error("time zero was announced before the last host had started")
	}
	hosts[7] = r.start(7)
	time.Sleep(time.Until(r.awaitZero(3).Add(4 * time.Second)))
	testtool.Must(t, hosts[3].Process.Kill())
	_ = hosts[3].Wait()
	time.Sleep(2 * time.Second)
	hosts[3] = r.start(3)
	for _, host := range hosts {
		testtool.Must(t, host.Wait())
	}
	_ = first.Wait() // A busy machine may make the run invalid.

	var report bench.Report
	testtool.Must(t, json.Unmarshal(testtool.MustGet(os.ReadFile(dir+"/report")), &report))
	requireTruth(t, report)
	all := testtool.MustGet(testtool.MustGet(workload.Open(r.grid)).Queries())
	if report.Queries <= len(all)/2+1 || len(report.Faults) != 1 || report.Acknowledged == 0 || report.SensorCost == 0 || len(report.Hosts) != 7 || report.Hosts[6].After == nil {
		t.Errorf("a sender, the fault or a measurement is missing: %+v", report)
	}
	requireTimes(t, report.Time)
	if flaws := strings.Join(report.Flaws, "\n"); strings.Contains(flaws, "127.0.0.") {
		t.Errorf("the hosts' logs show flaws: %s", flaws)
	}
	testtool.MustGet(os.Stat(r.results(1) + "/sender-2.late"))
	judge := []string{"hosts", "judge", r.list, "--workload", r.grid, "--results", r.results(1), "--clock-error", "1ms"}
	if unordered, _ := reported(t, judge...); unordered.Valid || !strings.Contains(strings.Join(unordered.Flaws, "\n"), "127.0.0.3 was down") {
		t.Errorf("a death that nobody ordered gave the flaws %q", unordered.Flaws)
	}
	testtool.Must(t, os.Remove(r.results(1)+"/field-2.totals"))
	if said, err := program(t, judge...).CombinedOutput(); err == nil || !strings.Contains(string(said), "field-2.totals") {
		t.Errorf("a missing result gave %v: %s", err, said)
	}
}
