package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/testkit/testtool"
)

// The second partition is on servers 1, 4 and 5.
func TestSiteThatLosesTwoOfFiveServersHealsOnceItsHoldEnds(t *testing.T) {
	t.Parallel()
	port := testtool.Ports(t)
	up, _ := startUp(t, port, "--servers", "5", "--partitions", "2")
	defer func() { _ = up.Process.Signal(syscall.SIGTERM) }()
	run := func(args ...string) string {
		output, _ := program(t, append(args, "--server", fmt.Sprintf("127.0.0.1:%d,127.0.0.1:%d", port, port+1))...).CombinedOutput()
		return string(output)
	}
	expect := func(want string, args ...string) {
		t.Helper()
		testtool.Within(t, time.Minute, fmt.Sprint(args, " prints ", want), func() bool { return strings.Contains(run(args...), want) })
	}
	expect("lasts from 1 s to 24 h", "healing", "hold", "--for", "25h", "--reason", "for ever")
	expect("Healing is held until", "healing", "hold", "--reason", "new disks")
	for _, server := range []int{4, 5} {
		if status := post(t, fmt.Sprintf("http://127.0.0.1:%d/kill?server=%d&for_ms=600000", port+99, server), "", ""); status != http.StatusNoContent {
			t.Fatalf("killing server %d gave status %d", server, status)
		}
	}
	time.Sleep(12 * time.Second)
	if status := run("status"); !strings.Contains(status, "HEALING IS HELD") || !strings.Contains(status, "LOST") {
		t.Errorf("during the hold:\n%s", status)
	}

	expect("Healing is not held", "healing", "resume")
	expect(`"status":"answer"`, "query", "count(temperature > 95)", "--accuracy", "5", "--deadline", "2s", "--json")
	expect("rebuilt from the field", "status")
	expect("partition 2 servers: ", "audit")
	expect("healing_held_for", "audit")
	var status httpapi.Status
	if err := json.Unmarshal([]byte(run("status", "--json")), &status); err != nil || !slices.Equal(status.Field.Partitions[1].Servers, []int{1, 2, 3}) || len(status.Servers) != 5 {
		t.Errorf("got %+v, %v", status, err)
	}
}
