package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/testkit/testtool"
)

const tinyScale = 0.01

// startUp returns once `bracket up` has said where to look.
func startUp(t *testing.T, port int, args ...string) (cmd *exec.Cmd, data string) {
	t.Helper()
	cmd = program(t, append([]string{"up", "--port", fmt.Sprint(port), "--scale", fmt.Sprint(tinyScale)}, args...)...)
	cmd.Stderr = t.Output()
	output, err := cmd.StdoutPipe()
	testtool.Must(t, err)
	testtool.Must(t, cmd.Start())
	t.Cleanup(func() {
		_ = cmd.Wait()
		testtool.Within(t, time.Minute, "every process has ended", func() bool { return testtool.AllFree(port) })
	})
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if rest, found := strings.CutPrefix(lines.Text(), "  logs"); found {
			return cmd, strings.TrimSpace(rest)
		}
	}
	t.Fatal("up ended before it was ready")
	return nil, ""
}

func post(t *testing.T, url, host, origin string) int {
	t.Helper()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, url, nil)
	testtool.Must(t, err)
	request.Host = host
	if origin != "" {
		request.Header.Set("Origin", origin)
	}
	response, err := http.DefaultClient.Do(request)
	testtool.Must(t, err)
	response.Body.Close()
	return response.StatusCode
}

func TestUpAnswersTakesFaultsAndCleansUp(t *testing.T) {
	w, err := workload.Builtin(1, workload.Options{Scale: tinyScale})
	testtool.Must(t, err)
	port := testtool.Ports(t)
	up, data := startUp(t, port)
	address := func(offset int) string { return fmt.Sprintf("127.0.0.1:%d", port+offset) }
	c, err := client.New(client.Config{Servers: []string{address(0), address(1), address(2)}})
	testtool.Must(t, err)
	defer c.Close()
	sensor := w.Inventory.List()[0]
	replies := func(status api.Status, reason api.Reason) func() bool {
		return func() bool {
			reply, err := c.Ask(t.Context(), api.Request{Query: "sum(" + sensor.Quantity + ")", Accuracy: api.Within(sensor.Limits.Width() / 2), DeadlineMs: 2000})
			return err == nil && reply.Status == status && reply.Reason == reason
		}
	}
	if totals, err := launch.ReadTotals(t.Context(), address(99)); err != nil || totals.Probes < uint64(w.Inventory.Len()) {
		t.Errorf("up was ready before every sensor had been met: %+v, %v", totals, err)
	}
	if !replies(api.Answer, "")() {
		t.Error("the first query was not answered")
	}

	controls := "http://" + address(99)
	for _, c := range []struct {
		path, host, origin string
		want               int
	}{
		{"/kill?server=1&for_ms=500", "", "https://elsewhere.example", http.StatusForbidden},
		{"/kill?server=1&for_ms=500", "rebound.example", "http://rebound.example", http.StatusForbidden},
		{"/kill?server=4&for_ms=500", "", "", http.StatusBadRequest},
		{"/cut?station=none&for_ms=500", "", "", http.StatusBadRequest},
		{"/kill?server=1&for_ms=500", "", "", http.StatusNoContent},
		{"/cut?station=" + sensor.Station + "&for_ms=600000", "", "", http.StatusNoContent},
	} {
		if got := post(t, controls+c.path, c.host, c.origin); got != c.want {
			t.Errorf("%+v: status %d", c, got)
		}
	}
	testtool.Within(t, time.Minute, "the cut station blocks an answer", replies(api.Refusal, api.Unreachable))
	testtool.Within(t, time.Minute, "the killed server is back", func() bool {
		_, err := c.CallServer(t.Context(), 0, http.MethodGet, "/readyz", nil)
		return err == nil
	})

	testtool.Must(t, up.Process.Signal(syscall.SIGTERM))
	if err := up.Wait(); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(data); !os.IsNotExist(err) || !testtool.AllFree(port) {
		t.Errorf("up left its data or a process behind: %v", err)
	}
}

func TestKilledUpLeavesNoProcessEvenIfOneIsPaused(t *testing.T) {
	dir := tinyWorkload(t, time.Second, workload.Fault{Kind: workload.Pause, For: time.Hour, Server: 2})
	port := testtool.Ports(t)
	up, _ := startUp(t, port, "--workload", dir)
	paused := func() bool {
		children, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", up.Process.Pid))
		for _, path := range children {
			pids, _ := os.ReadFile(path)
			for pid := range strings.FieldsSeq(string(pids)) {
				if stat, _ := os.ReadFile("/proc/" + pid + "/stat"); strings.Contains(string(stat), ") T ") {
					return true
				}
			}
		}
		return false
	}
	testtool.Within(t, time.Minute, "a server is paused", paused)
	testtool.Must(t, up.Process.Kill())
	testtool.Within(t, time.Minute, "every port is free", func() bool { return testtool.AllFree(port) })
}

func TestUpServesItsOwnGridOnTheDataOfALargerOne(t *testing.T) {
	port, data := testtool.Ports(t), t.TempDir()
	served := func(scale string) int {
		up, _ := startUp(t, port, "--data", data, "--servers", "1", "--scale", scale)
		c := testtool.MustGet(client.New(client.Config{Servers: []string{fmt.Sprint("127.0.0.1:", port)}}))
		defer c.Close()
		var status httpapi.Status
		testtool.Must(t, json.Unmarshal(testtool.MustGet(c.Call(t.Context(), http.MethodGet, "/v1/status", nil)), &status))
		testtool.Must(t, errors.Join(up.Process.Signal(syscall.SIGTERM), up.Wait()))
		return status.Sensors
	}
	if first, second := served("0.03"), served("0.02"); first != 3000 || second != 2000 {
		t.Errorf("grids of 3,000 and 2,000 sensors were served as %d and %d", first, second)
	}
	// This run fails once it has written its file, since its server cannot open the disk.
	disk := filepath.Join(data, "server-1")
	testtool.Must(t, errors.Join(os.Rename(disk, disk+".away"), os.WriteFile(disk, nil, 0o600)))
	if program(t, "up", "--port", fmt.Sprint(port), "--data", data, "--servers", "1", "--scale", "0.01").Run() == nil {
		t.Fatal("up started with no disk")
	}
	testtool.Must(t, errors.Join(os.Remove(disk), os.Rename(disk+".away", disk)))
	if sensors := served("0.01"); sensors != 1000 {
		t.Errorf("after a run that failed, a grid of 1,000 sensors was served as %d", sensors)
	}
}

func TestUpNamesATakenPort(t *testing.T) {
	port := testtool.Ports(t)
	taken, err := net.Listen("tcp", fmt.Sprintf("127.0.0.1:%d", port+41))
	testtool.Must(t, err)
	defer taken.Close()
	output, err := program(t, "up", "--scale", fmt.Sprint(tinyScale), "--port", fmt.Sprint(port)).CombinedOutput()
	if err == nil || !strings.Contains(string(output), taken.Addr().String()) || !strings.Contains(string(output), "--port") {
		t.Errorf("got %v: %s", err, output)
	}
}
