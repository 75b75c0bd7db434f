package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/testkit/testtool"
)

// The process old has a certificate that names the station default, and new has one that names none.
func TestStationsAreAssignedWithNoNewCertificate(t *testing.T) {
	const many = 20_000 // No certificate holds so many.
	s := newMeterSite(t, 0, 40)
	t.Chdir(s.dir)
	testtool.MustGet(program(t, "credentials", "init", "site", "--server", "server=127.0.0.1", "--field", "old=default", "--field", "new").Output())
	flags := []string{"--server", s.address(0, 0), "--ca", "site/admin/ca.pem", "--token", strings.TrimSpace(string(testtool.MustGet(os.ReadFile("site/admin/token"))))}
	run := func(args ...string) string {
		output, _ := program(t, append(args, flags...)...).CombinedOutput()
		return string(output)
	}
	expect := func(want string, args ...string) {
		t.Helper()
		if got := run(args...); !strings.Contains(got, want) {
			t.Fatalf("%.100s printed %q, and not %q", fmt.Sprint(args), got, want)
		}
	}
	inStep := func(stations int) {
		t.Helper()
		testtool.Eventually(t, fmt.Sprint(stations, " stations are in step"), func() bool {
			var status httpapi.Status
			return json.Unmarshal([]byte(run("status", "--json")), &status) == nil && status.Ready && status.Field != nil && status.Field.StationsSynced == stations
		})
	}
	server := func(data string, more ...string) *exec.Cmd {
		testtool.MustGet(program(t, "found", "--data", data).Output())
		return s.start(append([]string{"server", "--id", "1", "--data", data, "--credentials", "site/server", "--http", s.address(0, 0), "--field", s.address(0, 1), "--peers", "1=" + s.address(0, 2)}, more...)...)
	}
	station := func(name string) *exec.Cmd {
		return s.start("station", "--credentials", "site/"+name, "--device-dir", "devices-"+name, "--server", s.address(0, 1))
	}
	first, _ := server("first", "--inventory", "sensors.csv"), station("old")
	inStep(1)

	expect("cannot name a folder", "process", "assign", "no/such", "default")
	expect("matches no station", "process", "assign", "new", "north-*")
	expect("assigned to new: 1.", "process", "assign", "new", "def*")
	inStep(0)
	waiting := station("new")
	inStep(1)
	expect("is assigned to new", "process", "assign", "old", "default")

	names := []string{"process", "assign", "new"}
	for i := range many {
		names = append(names, fmt.Sprint("s", i))
	}
	expect("assigned to new: 20000.", names...)
	expect("assigned to old: 1.", "process", "assign", "--move", "old", "s0")
	rows := "id,station,quantity,min,max\nm,default,load,0,100\na,s0,load,0,1\nb,s1,load,0,1\nc,s19999,load,0,1\n"
	testtool.Must(t, os.WriteFile("more.csv", []byte(rows), 0o600))
	expect("version 2", "inventory", "apply", "more.csv")
	inStep(4)
	expect("station default process: ", "audit")

	expect("site.json", "backup", "site.json")
	crash(first, waiting)
	server("second")
	station("new")
	testtool.Eventually(t, "the backup is restored", func() bool { return strings.Contains(run("restore", "site.json"), "get their stations back: new, old") })
	inStep(4)
	expect("no longer assigned: 1.", "process", "unassign", "s0")
	inStep(3)
}
