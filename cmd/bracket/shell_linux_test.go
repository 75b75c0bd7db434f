package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

// loneServer starts one with a sensor, and returns once it is ready.
func loneServer(t *testing.T) (server *exec.Cmd, http, field string) {
	port, sensors := testtool.Ports(t), filepath.Join(t.TempDir(), "sensors.csv")
	address := func(n int) string { return fmt.Sprint("127.0.0.1:", port+n) }
	testtool.Must(t, os.WriteFile(sensors, []byte("id,quantity,min,max\nm1,load,0,100\n"), 0o600))
	server = program(t, "server", "--data", t.TempDir(), "--inventory", sensors, "--stop-notice=0s", "--http", address(0), "--field", address(1), "--peers", "1="+address(2))
	testtool.Must(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() })
	testtool.Eventually(t, "the server is ready", func() bool { return program(t, "inventory", "export", "--server", address(0)).Run() == nil })
	return server, address(0), address(1)
}

func TestServicesOutliveAHangup(t *testing.T) {
	t.Parallel()
	server, _, field := loneServer(t)
	station, log := program(t, "station", "--server", field, "--station", "default"), filepath.Join(t.TempDir(), "log")
	file := testtool.MustGet(os.Create(log))
	station.Stderr = file
	testtool.Must(t, errors.Join(station.Start(), file.Close()))
	logged := func(text string) func() bool {
		return func() bool { return strings.Contains(string(testtool.MustGet(os.ReadFile(log))), text) }
	}
	testtool.Eventually(t, "the station runs", logged("\n"))
	for _, service := range []*exec.Cmd{station, server} {
		testtool.Must(t, service.Process.Signal(syscall.SIGHUP))
	}
	testtool.Eventually(t, "the station goes on", logged("SIGHUP"))
	for _, service := range []*exec.Cmd{station, server} {
		testtool.Must(t, errors.Join(service.Process.Signal(syscall.SIGTERM), service.Wait()))
	}
}

func TestBackupPassesThroughAPipe(t *testing.T) {
	t.Parallel()
	_, http, _ := loneServer(t)
	backup, restore := program(t, "backup", "-", "--server", http), program(t, "restore", "-", "--dry-run", "--server", http)
	backup.Dir = t.TempDir()
	restore.Stdin = bytes.NewReader(testtool.MustGet(backup.Output()))
	if said, err := restore.CombinedOutput(); err != nil || len(testtool.MustGet(os.ReadDir(backup.Dir))) > 0 {
		t.Errorf("%v: %s", err, said)
	}
}
