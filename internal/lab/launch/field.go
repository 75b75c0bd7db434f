package launch

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"strings"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// probesStopped is longer than any gap between the batches of first contacts.
const probesStopped = time.Second

// A cold start of machineFilling sensors can keep every core of a large machine busy.
const machineFilling = 500_000

// field is the program that plays every simulated field process.
type field struct {
	*process
	// input takes time zero.
	input  io.Writer
	loaded atomic.Bool
}

func (c *Config) fieldProcesses() int {
	return max(1, min(c.FieldProcesses, len(c.Inventory.Stations)))
}

func (s *System) startField() (err error) {
	args := append([]string{
		"simulate", "--server", strings.Join(list(s.config.Servers, s.ports.field), ","),
		"--processes", fmt.Sprint(s.config.fieldProcesses()),
		"--listen", s.FieldAddress(), "--start-on-stdin",
	}, append(s.centreFlags(), s.config.WorkloadFlags...)...)
	if s.config.Record {
		args = append(args, "--record", s.Record())
	}
	if s.config.Fleet != nil {
		args = append(append(args, s.socketFlags()...), "--sensor-loss", fmt.Sprint(s.config.SensorLoss))
	}
	f, cmd := &field{}, exec.Command(s.config.Program, args...)
	if f.input, err = pipeField(cmd, func() { f.loaded.Store(true) }); err != nil {
		return err
	}
	if f.process, err = s.exits.spawn(s.config.Data, "field-1", max(mostThreads, runtime.GOMAXPROCS(0)/2), cmd); err != nil {
		return err
	}
	s.field = f
	return nil
}

// pipeField returns the input that takes the time zero of `simulate --start-on-stdin`, and calls loaded when that is awaited.
func pipeField(cmd *exec.Cmd, loaded func()) (io.Writer, error) {
	output, err := cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	go func() {
		for lines := bufio.NewScanner(output); lines.Scan(); {
			if lines.Text() == "ready" {
				loaded()
			}
		}
	}()
	return cmd.StdinPipe()
}

// giveWay lowers the field's priority. It stands in for other machines, so a burst of its work must not keep the servers or the clients from a core.
// But partitions can fill every core while they wait for the field, and would then starve it for good. So a split site's field and servers stay equal.
// If they are large enough to fill the machine, both give way to the clients.
func (s *System) giveWay() error {
	if s.split && s.config.Inventory.Len() < machineFilling {
		return nil
	}
	for i := 0; s.split && i < len(s.servers); i++ {
		if err := s.servers[i].giveWay(); err != nil {
			return err
		}
	}
	for _, p := range s.devices {
		if err := lowerPriority(p.cmd.Process.Pid); err != nil {
			return err
		}
	}
	return lowerPriority(s.field.cmd.Process.Pid)
}

// Record is the file of acknowledged reports, which is whole after Halt.
func (s *System) Record() string { return s.path("field-%d.record", 1) }

// FieldAddress is where the field serves its totals.
func (s *System) FieldAddress() string { return s.ports.simulator() }

// AwaitFirstContacts returns once the servers have probed each sensor, as they do when it connects. A large question that came
// sooner would have to probe them all within its deadline. Under a fault or another policy the probes may stop short, which also ends the wait.
func (s *System) AwaitFirstContacts(ctx context.Context) {
	clock.Sleep(ctx, s.devicesLead())
	probes, roseAt := uint64(0), time.Now()
	for probes < uint64(s.config.Inventory.Len()) && time.Since(roseAt) < probesStopped && clock.Sleep(ctx, probesStopped/10) {
		if totals := s.totals(ctx); totals != nil && totals.Probes > probes {
			probes, roseAt = totals.Probes, time.Now()
		}
	}
}
