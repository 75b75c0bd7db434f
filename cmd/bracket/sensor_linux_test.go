package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
)

// linkedSite is a real server and a real station, with one meter on the sensor link.
type linkedSite struct {
	*meterSite
	station *exec.Cmd
}

func newLinkedSite(t *testing.T, period time.Duration) *linkedSite {
	s := &linkedSite{meterSite: &meterSite{t: t, dir: t.TempDir(), port: testtool.Ports(t), servers: make([]*exec.Cmd, 1)}}
	csv := fmt.Sprintf("id,quantity,min,max,period_ms,source\nm,load,0,100,%d,sensor://pole/load?heartbeat_ms=60000\n", period.Milliseconds())
	testtool.Must(t, os.WriteFile(filepath.Join(s.dir, "sensors.csv"), []byte(csv), 0o600))
	s.startServer(0)
	s.startLinkedStation()
	return s
}

func (s *linkedSite) sensors() string { return fmt.Sprint("127.0.0.1:", s.port) }

func (s *linkedSite) startLinkedStation() {
	s.station = s.start("station", "--station", "default", "--server", s.address(0, 1), "--device-dir", filepath.Join(s.dir, "devices"), "--sensors", s.sensors())
}

func (s *linkedSite) run(device *exec.Cmd) {
	testtool.Must(s.t, device.Start())
	s.t.Cleanup(func() { crash(device) })
}

func TestDeviceOutlastsItsStationAndServerAndItsSilenceProvesNothing(t *testing.T) {
	s := newLinkedSite(t, 200*time.Millisecond)
	device := program(t, "sensor", "--station", s.sensors(), "--device", "pole", "--keep-alive", "1s")
	input := testtool.MustGet(device.StdinPipe())
	s.run(device)
	var value atomic.Int64
	value.Store(50)
	go func() {
		for clock.Sleep(t.Context(), 50*time.Millisecond) {
			_, _ = fmt.Fprintf(input, "rubbish\n"+`{"key": "load", "value": %d}`+"\n", value.Load())
		}
	}()
	s.await("the value shows", 50, between(50, 50))

	testtool.Must(t, device.Process.Signal(syscall.SIGSTOP))
	s.await("the device is unreachable", 50, func(r *api.Reply) bool { return r.Unreachable == 1 })
	value.Store(60)
	time.Sleep(time.Second)
	testtool.Must(t, device.Process.Signal(syscall.SIGCONT))
	s.await("the device is back", 60, between(60, 60))

	crash(s.station)
	value.Store(70)
	s.startLinkedStation()
	s.await("the new station has the device", 60, between(70, 70))
	crash(s.servers...)
	value.Store(150)
	s.startServer(0)
	s.await("a value outside the limits shows", 70, showsTheReading)
}

func TestEachSessionOfADeviceDropsOldValuesAndWaitsForNewOnes(t *testing.T) {
	s := newLinkedSite(t, 15*time.Minute)
	s.await("the station is up", 60, func(r *api.Reply) bool { return r.Unreachable == 1 })
	device := program(t, "sensor", "--station", s.sensors(), "--device", "pole", "--keep-alive", "1s")
	device.Stdout = nil
	input, requests := testtool.MustGet(device.StdinPipe()), bufio.NewScanner(testtool.MustGet(device.StdoutPipe()))
	write := func(value int64) { _, _ = fmt.Fprintf(input, `{"key": "load", "value": %d}`+"\n", value) }
	write(50) // Nothing can show how long this has waited.
	var value atomic.Int64
	value.Store(60)
	s.run(device)
	go func() {
		for requests.Scan() {
			write(value.Load())
		}
	}()
	s.await("the new value shows", 60, between(60, 60))
	crash(s.station)
	crash(s.servers...)
	value.Store(70)
	s.startServer(0)
	s.startLinkedStation()
	s.await("the next session has a value in the same period", 70, between(70, 70))
}

func TestCDeviceIsHeardByARealStation(t *testing.T) {
	testtool.Program(t, "cc")
	example := filepath.Join(t.TempDir(), "example")
	if out, err := exec.CommandContext(t.Context(), "cc", "-o", example, "../../sensorlink/c/example.c", "../../sensorlink/c/bracket_sensor.c", "-lm").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	s := newLinkedSite(t, 200*time.Millisecond)
	for _, value := range []float64{41.25, 100.0 / 3} {
		device := exec.CommandContext(t.Context(), example, fmt.Sprint(s.port), "pole", fmt.Sprint(value))
		s.run(device)
		s.await("the value shows", value, between(value, value))
		crash(device)
	}
}
