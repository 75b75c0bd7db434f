package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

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

func TestHostsRunTheirRolesAndAreJudgedTogether(t *testing.T) {
	t.Parallel()
	dir, grid, port := t.TempDir(), tinyWorkload(t, 12*time.Second), testtool.Ports(t)
	list, site, results, faults := dir+"/hosts", dir+"/site", dir+"/results", dir+"/faults"
	testtool.Must(t, os.WriteFile(list, []byte(sevenHosts), 0o600))
	testtool.Must(t, os.WriteFile(faults, []byte(`{"at_ms":5000,"for_ms":7000,"kind":"kill","server":1}`), 0o600))
	if said, err := program(t, "hosts", "prepare", list, "--workload", grid, "--site", site).CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	other := program(t, "hosts", "run", list, "--as", "127.0.0.1", "--scale", "0.1", "--duration", "1s", "--site", site, "--results", results, "--start-at", "1")
	if said, err := other.CombinedOutput(); err == nil || !strings.Contains(string(said), "another workload") {
		t.Errorf("a sender with another workload gave %v: %s", err, said)
	}
	zero := time.Now().Add(5 * time.Second)
	var hosts []*exec.Cmd
	for line := range strings.Lines(sevenHosts) {
		name := strings.Fields(line)[0]
		cmd := program(t, "hosts", "run", list, "--as", name, "--listen", name, "--workload", grid, "--site", site,
			"--results", results, "--data", filepath.Join(dir, name), "--port", fmt.Sprint(port), "--start-at", fmt.Sprint(zero.UnixMilli()))
		cmd.Stderr = t.Output()
		testtool.Must(t, cmd.Start())
		hosts = append(hosts, cmd)
	}
	time.Sleep(time.Until(zero.Add(5 * time.Second)))
	testtool.Must(t, hosts[2].Process.Kill())
	_ = hosts[2].Wait()
	for _, sender := range hosts[:2] {
		testtool.Must(t, sender.Wait())
	}
	for _, other := range hosts[3:] {
		testtool.Must(t, other.Process.Signal(syscall.SIGTERM))
	}
	for _, other := range hosts[3:] {
		testtool.Must(t, other.Wait())
	}

	judge := []string{"hosts", "judge", list, "--workload", grid, "--results", results, "--faults", faults, "--clock-error", "1ms"}
	report, _ := reported(t, judge...)
	requireTruth(t, report)
	all := testtool.MustGet(testtool.MustGet(workload.Open(grid)).Queries())
	if report.Queries <= len(all)/2+1 || len(report.Faults) != 1 || report.Acknowledged == 0 || report.SensorCost == 0 {
		t.Errorf("a sender, the fault or a measurement is missing: %+v", report)
	}
	testtool.Must(t, os.Remove(results+"/field-2.totals"))
	if said, err := program(t, judge...).CombinedOutput(); err == nil || !strings.Contains(string(said), "field-2.totals") {
		t.Errorf("a missing result gave %v: %s", err, said)
	}
}
