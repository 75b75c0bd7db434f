package main

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// TestAnOperatorsDay runs each command against a server that starts with no inventory.
func TestAnOperatorsDay(t *testing.T) {
	dir, port := t.TempDir(), testtool.Ports(t)
	address := func(offset int) string { return fmt.Sprint("127.0.0.1:", port+offset) }
	for name, rows := range map[string]string{
		"first.csv":  "a,north,load,0,10\nb,north,load,0,10\n",
		"second.csv": "a,south,load,0,20\nc,north,load,0,10\n",
		"broken.csv": "a,north,load,0,10\na,north,load,0,10\n",
	} {
		testtool.Must(t, os.WriteFile(filepath.Join(dir, name), []byte("id,station,quantity,min,max\n"+rows), 0o600))
	}
	server := program(t, "server", "--data", dir, "--http", address(0), "--field", address(20), "--peers", "1="+address(40))
	testtool.Must(t, server.Start())
	operate := func(line string) (string, int) {
		command := program(t, append(strings.Fields(line), "--server", address(0))...)
		command.Dir = dir
		out, _ := command.CombinedOutput()
		return strings.Join(strings.Fields(string(out)), " "), command.ProcessState.ExitCode()
	}
	testtool.Within(t, time.Minute, "the server leads", func() bool { _, status := operate("status"); return status == 0 })

	for _, step := range []struct {
		line   string
		status int
		says   string
	}{
		{"inventory apply first.csv", 0, "version 1: 2 added"},
		{"inventory apply first.csv", 0, "version 1: 0 added, 0 edited"},
		{"inventory apply broken.csv", 1, "broken.csv: line 3"},
		{"sensor out a --reason flooded", 0, "version 2: a is out of service"},
		{"token add scada --priority high --budget 50", 0, "bracket_"},
		{"token list", 0, "scada reader high 50/s"},
		{"refusals", 0, "No refusals"}, // From the next step on, a standing question may be refused at any time.
		{"question add busy sum(load)>5 --for 10s", 0, "asks busy every 1s"},
		{"question add total sum(load) --for 10s --accuracy 1", 1, "needs a decision"},
		{"question list", 0, "busy cannot tell"},
		{"history --question busy --since 1h --summary", 0, "unknown refused: missing reply"},
		{"history --question busy --summary", 2, "needs --since"},
		{"backup site.json", 0, "Saved"},
		{"inventory apply second.csv --dry-run", 0, "added c edited a max moved a from north to south retired b"},
		{"inventory apply second.csv --if-version 1", 1, "at version 2, not 1"},
		{"inventory apply second.csv --if-version 2", 1, "confirm with --retire 1"},
		{"inventory apply second.csv --if-version 2 --retire 1", 0, "version 3"},
		{"inventory export", 0, "flooded"},
		{"sensor in a", 0, "in service"},
		{"token revoke scada", 0, "Revoked"},
		{"token revoke scada", 1, "no token named"},
		{"question remove busy", 0, "Removed"},
		{"question list", 0, "questions: 0"},
		{"restore site.json", 1, "would undo what local changed in version 4"},
		{"restore site.json --if-version 4", 0, "version 5: 1 added"},
		{"question list", 0, "1s 10s sum(load)>5"},
		{"restore site.json --dry-run", 0, "revoked after the backup: scada"},
		{"restore site.json --dry-run", 0, "Dry run against version 5"},
		{"restore site.json --trust-tokens scada", 2, "unknown flag"},
		{"inventory apply second.csv", 1, "would undo what local changed in version 5"},
		{"token revoke scada", 1, "no token named"},
		{"status", 0, "2 sensors, 1 out of service"},
		{"query sum(load) --accuracy 1 --deadline 500ms", 3, ""},
		{"refusals --since 1h", 0, "local 1"},
		{"history --client local --refused", 0, "local sum(load) REFUSED (unreachable)"},
		{"history --at 2001-01-01T00:00:00Z", 0, "found: 0"},
		{"costs", 0, "sum(load)"},
		{"member remove 1", 1, "majority"},
	} {
		if out, status := operate(step.line); status != step.status || !strings.Contains(out, step.says) {
			t.Errorf("bracket %s: exit status %d, and said: %s", step.line, status, out)
		}
	}
	unprinted := program(t, "token", "add", "unprinted", "--server", address(0))
	readOnly := testtool.MustGet(os.Open(os.DevNull))
	defer func() { _ = readOnly.Close() }()
	if unprinted.Stdout = readOnly; unprinted.Run() == nil {
		t.Error("a token that could not be printed passed for a success")
	}
	if err := server.Process.Signal(syscall.SIGTERM); err != nil {
		t.Error(err)
	}
	if err := server.Wait(); err != nil {
		t.Errorf("after SIGTERM: %v", err)
	}
}
