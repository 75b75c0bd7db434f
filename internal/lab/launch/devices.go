package launch

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strings"
	"time"
)

const (
	// devicesPerProcess keeps a process's sockets well within the usual limit on open files.
	devicesPerProcess = 2500
	// firstSession is the time that the last device is given to connect, with a retry.
	firstSession = 2 * time.Second
	// Each field process listens for devices on a UDP port of its own, among the system's hundred.
	mostSockets = 100
)

// deviceProcess runs a share of the fleet, once its input is closed.
type deviceProcess struct {
	*process
	input io.Closer
}

func (c *Config) validateSensorLink() error {
	if !(c.SensorLoss >= 0 && c.SensorLoss <= 1) {
		return fmt.Errorf("--sensor-loss must be from 0 to 1, not %v", c.SensorLoss)
	}
	if c.Fleet == nil && c.SensorLoss > 0 {
		return fmt.Errorf("--sensor-loss %v needs --sensor-link", c.SensorLoss)
	}
	if c.Fleet != nil && c.fieldProcesses() > mostSockets {
		return fmt.Errorf("with --sensor-link, --field-processes must be at most %d, not %d", mostSockets, c.FieldProcesses)
	}
	return nil
}

func (s *System) deviceKeys() string { return s.path("simulated-device-keys") }

func (s *System) issueDeviceKeys(ctx context.Context) error {
	if s.config.Fleet == nil {
		return nil
	}
	fmt.Fprintf(s.config.Log, "Making keys for %d devices, which then take %.0f s to connect.\n", len(s.config.Fleet.Devices), s.devicesLead().Seconds())
	if err := s.config.Fleet.IssueKeys(ctx, s.deviceKeys()); err != nil {
		return fmt.Errorf("make the devices' keys: %w", err)
	}
	return nil
}

// socketFlags tell both the field and the devices where they meet.
func (s *System) socketFlags() []string {
	return []string{"--device-keys", s.deviceKeys(), "--sockets", strings.Join(list(s.config.fieldProcesses(), s.ports.sensors), ",")}
}

// devicesLead is how much later time zero must be, for every device to have connected.
func (s *System) devicesLead() time.Duration {
	if s.config.Fleet == nil {
		return 0
	}
	return s.config.Fleet.Startup() + firstSession
}

// startDevices returns once their processes have loaded the workload.
func (s *System) startDevices() error {
	if s.config.Fleet == nil {
		return nil
	}
	outputs := make([]io.Reader, (len(s.config.Fleet.Devices)+devicesPerProcess-1)/devicesPerProcess)
	for i := range outputs {
		part := []string{"devices", "--part", fmt.Sprintf("%d/%d", i+1, len(outputs))}
		cmd := exec.Command(s.config.Program, slices.Concat(part, s.socketFlags(), s.config.WorkloadFlags)...)
		input, errInput := cmd.StdinPipe()
		output, errOutput := cmd.StdoutPipe()
		if err := errors.Join(errInput, errOutput); err != nil {
			return err
		}
		process, err := s.exits.spawn(s.config.Data, fmt.Sprint("devices-", i+1), mostThreads, cmd)
		if err != nil {
			return err
		}
		outputs[i], s.devices = output, append(s.devices, deviceProcess{process, input})
	}
	for _, output := range outputs {
		if _, err := output.Read(make([]byte, 1)); err != nil {
			return <-s.exits
		}
	}
	return nil
}

// switchDevicesOn must wait until the field listens for them.
func (s *System) switchDevicesOn() {
	for _, p := range s.devices {
		_ = p.input.Close() // It fails only if the process has ended, which is reported.
	}
}
