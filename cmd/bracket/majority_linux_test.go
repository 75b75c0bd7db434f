package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// This is the drill of docs/tasks/rebuild-from-a-survivor.md. Servers 1 and 2 are lost for good, and server 3 goes on alone.
func TestDrillForAMajorityThatIsGoneForGood(t *testing.T) {
	s := newMeterSite(t, 0, 40)
	t.Chdir(s.dir)
	must := func(args ...string) { testtool.MustGet(program(t, args...).Output()) }
	must("credentials", "init", "site", "--server", "server-1=127.0.0.1", "--server", "server-2=127.0.0.1", "--server", "server-3=127.0.0.1", "--field", "yard=default")
	admin := strings.TrimSpace(string(testtool.MustGet(os.ReadFile("site/admin/token"))))
	call := func(server int, args ...string) ([]byte, error) {
		return program(t, append(args, "--server", s.address(server-1, 0), "--ca", "site/admin/ca.pem", "--token", admin)...).Output()
	}
	start := func(n int, data string, members []int, more ...string) *exec.Cmd {
		var peers []string
		for _, member := range members {
			peers = append(peers, fmt.Sprint(member, "=", s.address(member-1, 2)))
		}
		return s.start(slices.Concat([]string{
			"server", "--id", fmt.Sprint(n), "--data", data, "--credentials", fmt.Sprint("site/server-", n),
			"--http", s.address(n-1, 0), "--field", s.address(n-1, 1), "--peers", strings.Join(peers, ","),
		}, more)...)
	}
	ask := func(server int) (reply api.Reply) {
		output, _ := call(server, "query", "max(load)", "--accuracy", "0", "--json")
		_ = json.Unmarshal(output, &reply)
		return reply
	}
	awaitAnswer := func(server int) (reply api.Reply) {
		testtool.Eventually(t, fmt.Sprint("server ", server, " answers"), func() bool {
			reply = ask(server)
			return reply.Status == api.Answer && reply.Low == float64(s.value.Load())
		})
		return reply
	}
	eventually := func(args ...string) {
		testtool.Eventually(t, fmt.Sprint(args, " succeeds"), func() bool {
			_, err := call(3, args...)
			return err == nil
		})
	}
	found := func(data string) {
		testtool.Eventually(t, "the cluster is founded", func() bool { return program(t, "found", "--data", data).Run() == nil })
	}

	all := []int{1, 2, 3}
	one, two, three := start(1, "old-1", all, "--inventory", "sensors.csv"), start(2, "old-2", all, "--inventory", "sensors.csv"), start(3, "old-3", all, "--inventory", "sensors.csv")
	found("old-1")
	s.start("station", "--station", "default", "--credentials", "site/yard", "--device-dir", "devices", "--server", s.address(0, 1)+","+s.address(1, 1)+","+s.address(2, 1))
	before := awaitAnswer(3)
	crash(one, two)
	testtool.Eventually(t, "the survivor refuses", func() bool { return ask(3).Reason == api.NoQuorum })
	s.value.Store(60)

	eventually("backup", "site.json", "--allow-stale")
	crash(three)
	start(3, "new-3", []int{3})
	found("new-3")
	eventually("restore", "site.json")
	if after := awaitAnswer(3); after.Version < before.Version {
		t.Errorf("the version fell from %d to %d", before.Version, after.Version)
	}

	eventually("member", "add", "1", s.address(0, 2))
	start(1, "new-1", []int{1, 3})
	awaitAnswer(1)
	eventually("member", "add", "2", s.address(1, 2))
	start(2, "new-2", all)
	awaitAnswer(2)
}
