package launch

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os/exec"
	"strings"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/clock"
)

// probesStopped is longer than any gap between the batches of first contacts.
const probesStopped = time.Second

// part is one process of the simulated field.
type part struct {
	*process
	// input takes time zero.
	input  io.Writer
	loaded atomic.Bool
}

// mostParts is enough programs for the bursts of a full-size field. Each further one only adds its wake-ups.
const mostParts = 4

// partsFor returns how many programs play that many field processes, with the same number each.
func partsFor(processes int) int {
	parts := min(processes, mostParts)
	for processes%parts != 0 {
		parts--
	}
	return parts
}

func (s *System) startParts(count, processes int) error {
	for n := 1; n <= count; n++ {
		args := append([]string{
			"simulate", "--server", strings.Join(list(s.config.Servers, s.ports.field), ","),
			"--part", fmt.Sprintf("%d/%d", n, count), "--processes", fmt.Sprint(processes / count),
			"--listen", s.ports.part(n), "--start-on-stdin",
		}, s.config.WorkloadFlags...)
		if s.config.Record {
			args = append(args, "--record", s.recordPath(n))
		}
		if err := s.startPart(n, exec.Command(s.config.Program, args...)); err != nil {
			return err
		}
	}
	return nil
}

func (s *System) startPart(n int, cmd *exec.Cmd) (err error) {
	p := &part{}
	if p.input, err = cmd.StdinPipe(); err != nil {
		return err
	}
	output, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if p.process, err = s.exits.spawn(s.config.Data, fmt.Sprintf("field-%d", n), partThreads, cmd); err != nil {
		return err
	}
	// The field stands in for other machines, so a burst of its work must not keep the servers or the clients from a core.
	if err := lowerPriority(cmd.Process.Pid); err != nil {
		return err
	}
	s.parts = append(s.parts, p)
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if lines.Text() == "ready" {
				p.loaded.Store(true)
			}
		}
	}()
	return nil
}

func (s *System) partsLoaded(context.Context) bool {
	for _, p := range s.parts {
		if !p.loaded.Load() {
			return false
		}
	}
	return true
}

func (s *System) recordPath(n int) string { return s.path("field-%d.record", n) }

// Records are the files of acknowledged reports, which are whole after Halt.
func (s *System) Records() []string { return list(len(s.parts), s.recordPath) }

// FieldParts are the addresses at which the field's processes serve their totals.
func (s *System) FieldParts() []string { return list(len(s.parts), s.ports.part) }

// AwaitFirstContacts returns once the servers have probed each sensor, as they do when it connects. A large question that came
// sooner would have to probe them all within its deadline. Under a fault or another policy the probes may stop short, which also ends the wait.
func (s *System) AwaitFirstContacts(ctx context.Context) {
	probes, roseAt := uint64(0), time.Now()
	for probes < uint64(len(s.config.Inventory.Sensors)) && time.Since(roseAt) < probesStopped && clock.Sleep(ctx, probesStopped/10) {
		if totals := s.totals(ctx); totals != nil && totals.Probes > probes {
			probes, roseAt = totals.Probes, time.Now()
		}
	}
}
