//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"time"

	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
)

const (
	// The ordinary callers ask recurring different queries in turn, usualGap apart.
	recurring, usualGap = 50, 10 * time.Millisecond
	// lead is how long the programs have to read the workload.
	lead = 8 * time.Second
)

// site is a server, a simulated field, and the ordinary callers.
type site struct {
	dir          string
	zero         time.Time
	temperatures []string
	cancel       context.CancelFunc
	// The last of the programs is the callers'.
	programs []*exec.Cmd
}

func address(offset int) string { return "127.0.0.1:" + strconv.Itoa(*port+offset) }

// startSite returns once the warm-up is over. The ordinary callers ask for that long in all.
func startSite(ctx context.Context, length time.Duration) (_ *site, err error) {
	s := new(site)
	if s.dir, err = os.MkdirTemp("", "offered-"); err != nil {
		return nil, err
	}
	ctx, s.cancel = context.WithCancel(ctx)
	defer func() {
		if err != nil {
			s.stop()
		}
	}()
	sensors, err := s.writeWorkload(ctx, length)
	if err != nil {
		return nil, err
	}
	s.zero = time.Now().Add(lead)
	server := []string{"server", "--id=1", "--data=data", "--inventory=grid/sensors.csv", "--http=" + address(0), "--field=" + address(1), "--peers=1=" + address(2)}
	if *partitions > 1 {
		server = append(server, fmt.Sprint("--partition-size=", sensors / *partitions))
	}
	startAt := fmt.Sprint("--start-at=", s.zero.UnixMilli())
	err = errors.Join(
		s.start(ctx, *serverCores, server...),
		s.start(ctx, *fieldCores, "simulate", "--workload=grid", startAt, "--server="+address(1), "--processes=10", "--record=record"),
		s.start(ctx, *fieldCores, "load", "--workload=grid", startAt, "--server="+address(0), "--records=record", "--report=report.json"),
	)
	if err == nil && !clock.Sleep(ctx, time.Until(s.zero.Add(warmUp))) {
		err = ctx.Err()
	}
	return s, err
}

func (s *site) writeWorkload(ctx context.Context, length time.Duration) (sensors int, err error) {
	dir := filepath.Join(s.dir, "grid")
	if out, err := exec.CommandContext(ctx, *program, "generate", "--case=utility", "--qps=100", fmt.Sprint("--seed=", *seed), "--out="+dir).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("%w: %s", err, out)
	}
	w, err := workload.Open(dir)
	if err != nil {
		return 0, err
	}
	for _, sensor := range w.Inventory.List() {
		if sensor.Quantity == "temperature" {
			s.temperatures = append(s.temperatures, sensor.ID)
		}
	}
	queries, err := w.Queries()
	if err != nil {
		return 0, err
	}
	var lines []byte
	for i := range int(length / usualGap) {
		request, err := json.Marshal(queries[i%recurring].Request)
		if err != nil {
			return 0, err
		}
		lines = fmt.Appendf(lines, "{\"at_ms\":%d,%s\n", (time.Duration(i) * usualGap).Milliseconds(), request[1:])
	}
	return w.Inventory.Len(), errors.Join(os.WriteFile(filepath.Join(dir, "queries.jsonl"), lines, 0o600), os.WriteFile(filepath.Join(dir, "faults.jsonl"), nil, 0o600))
}

func (s *site) start(ctx context.Context, cores string, arguments ...string) error {
	path, err := exec.LookPath(*program)
	if err == nil {
		path, err = filepath.Abs(path)
	}
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, "taskset", append([]string{"-c", cores, path}, arguments...)...)
	command.Dir, s.programs = s.dir, append(s.programs, command)
	return command.Start()
}

// report waits for the ordinary callers' last query.
func (s *site) report() (report bench.Report, _ error) {
	ended := s.programs[len(s.programs)-1].Wait() // It also fails if the run is not valid, which the report tells.
	data, err := os.ReadFile(filepath.Join(s.dir, "report.json"))
	if err != nil {
		return report, errors.Join(ended, err)
	}
	err = json.Unmarshal(data, &report)
	return report, err
}

func (s *site) stop() {
	s.cancel()
	for _, command := range s.programs {
		_ = command.Wait() // It has been killed.
	}
	_ = os.RemoveAll(s.dir) // It is only a temporary folder.
}
