// Package launch runs a whole system on one machine: servers and a simulated field as separate processes
// on loopback, and the faults that strike the servers. It also runs one host's share of a system on many.
package launch

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"os"
	"sync"
	"time"

	"halden.example/bracket/client"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/lab/distance"
	"halden.example/bracket/internal/lab/fleet"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

const (
	startTimeout = 3 * time.Minute
	// lead is the time between all being ready and time zero, in which stations connect and get their sensor lists.
	lead          = time.Second
	leadPerSensor = 5 * time.Microsecond
)

// Config describes the system to start.
type Config struct {
	// Program is the bracket binary.
	Program   string
	Inventory *inventory.Inventory
	// WorkloadFlags tell `bracket simulate` which workload Inventory and Faults came from.
	WorkloadFlags []string
	Faults        []workload.Fault
	Servers       int
	Centres       distance.Centres
	// Partitions is about how many the sensors are divided into. With zero, the servers choose.
	Partitions int
	// FieldProcesses share the stations. There are never more of them than stations.
	FieldProcesses int
	Port           int
	// Fleet, unless it is nil, runs in processes of its own, over the sensor link. Inventory must then be the fleet's.
	Fleet *fleet.Fleet
	// SensorLoss is the share of the fleet's datagrams to lose, each way.
	SensorLoss float64
	// Data is kept. If it is empty, a temporary folder is used and then removed.
	Data   string
	Policy string
	// Zero is the workload's time zero. If it is unset, that is when all is ready.
	Zero time.Time
	// Record makes the stations note what was acknowledged to them.
	Record bool
	// Log gets a line for each fault.
	Log io.Writer
}

// System is the running processes.
type System struct {
	config    Config
	temporary bool
	split     bool
	ports     ports
	servers   []*server
	field     *field
	devices   []deviceProcess
	client    *client.Client
	controls  *http.Server
	zero      time.Time
	exits     exits
	toRelays  *json.Encoder

	// ctx ends with Stop.
	ctx    context.Context
	cancel context.CancelFunc
	tasks  sync.WaitGroup

	mutex  sync.Mutex
	struck []workload.Fault
}

// Start returns once every server is ready and the field is loaded. The caller must call Stop.
func Start(ctx context.Context, config Config) (*System, error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	s := &System{config: config, ports: ports(config.Port), exits: make(exits, 1)}
	s.ctx, s.cancel = context.WithCancel(context.WithoutCancel(ctx))
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := s.start(ctx); err != nil {
		return nil, errors.Join(err, s.Stop())
	}
	return s, nil
}

func (c *Config) validate() error {
	if c.Servers < 1 || c.Servers > cluster.MaxServers {
		return fmt.Errorf("--servers must be from 1 to %d, not %d", cluster.MaxServers, c.Servers)
	}
	if err := c.Centres.Check(c.Servers, math.MaxInt64); err != nil {
		return err
	}
	if c.Partitions < 0 || c.Partitions > inventory.MaxPartitions {
		return fmt.Errorf("--partitions must be from 1 to %d, not %d", inventory.MaxPartitions, c.Partitions)
	}
	if c.FieldProcesses < 1 {
		return fmt.Errorf("--field-processes must be at least 1, not %d", c.FieldProcesses)
	}
	if c.Port < 1 || c.Port > highestBasePort {
		return fmt.Errorf("--port must be from 1 to %d, not %d", highestBasePort, c.Port)
	}
	for _, f := range c.Faults {
		if f.Server > c.Servers {
			return fmt.Errorf("the %s fault at %v strikes server %d, but --servers is %d", f.Kind, f.At, f.Server, c.Servers)
		}
	}
	return c.validateSensorLink()
}

func (s *System) start(ctx context.Context) error {
	if err := s.ports.checkFree(s.config.Servers); err != nil {
		return err
	}
	replaced, err := s.prepareData()
	if err != nil {
		return err
	}
	if err := s.issueDeviceKeys(ctx); err != nil {
		return err
	}
	if s.client, err = client.New(client.Config{Servers: s.URLs()}); err != nil {
		return err
	}
	if err := errors.Join(s.startRelays(), s.startServers(), s.startField()); err != nil {
		return err
	}
	if err := s.await(ctx, "the servers", s.serversReady); err != nil {
		return err
	}
	if replaced != nil {
		if err := s.replaceInventory(ctx, replaced); err != nil {
			return fmt.Errorf("replace the inventory of an earlier run in %s: %w", s.config.Data, err)
		}
	}
	if err := s.await(ctx, "the partitions", s.partitionsReady); err != nil {
		return err
	}
	if err := s.await(ctx, "the field", func(context.Context) bool { return s.field.loaded.Load() }); err != nil {
		return err
	}
	if err := s.startDevices(); err != nil {
		return err
	}
	if err := s.giveWay(); err != nil {
		return err
	}
	unixMs := time.Now().Add(lead + s.devicesLead() + time.Duration(s.config.Inventory.Len())*leadPerSensor).UnixMilli()
	if !s.config.Zero.IsZero() {
		unixMs = s.config.Zero.UnixMilli()
	}
	s.zero = Zero(unixMs)
	if _, err := fmt.Fprintln(s.field.input, unixMs); err != nil {
		return err
	}
	s.scheduleFaults()
	s.tasks.Go(s.loseCentre)
	if err := s.await(ctx, "the field", func(ctx context.Context) bool { return s.totals(ctx) != nil }); err != nil {
		return err
	}
	s.switchDevicesOn()
	return s.serveControls()
}

// Zero ties a time zero to this process's monotonic clock, so that a later step of the wall clock does not move it.
func Zero(unixMs int64) time.Time {
	now := time.Now()
	return now.Add(time.UnixMilli(unixMs).Sub(now))
}

func (s *System) await(ctx context.Context, what string, ready func(context.Context) bool) error {
	for !ready(ctx) {
		select {
		case err := <-s.exits:
			return err
		case <-ctx.Done():
			return fmt.Errorf("waiting for %s to be ready: %w", what, ctx.Err())
		case <-time.After(20 * time.Millisecond):
		}
	}
	return nil
}

// Exits reports processes that ended though no fault struck them, each with the end of its log.
func (s *System) Exits() <-chan error { return s.exits }

// Zero is the workload's time zero.
func (s *System) Zero() time.Time { return s.zero }

// Data is the folder of the servers' disks and of all logs.
func (s *System) Data() string { return s.config.Data }

// URLs are the servers' HTTP addresses.
func (s *System) URLs() []string {
	return list(s.config.Servers, func(n int) string { return "http://" + s.ports.http(n) })
}

// ControlsURL serves the field's totals and the console's fault controls.
func (s *System) ControlsURL() string { return "http://" + s.ports.controls() }

// Halt ends every process, and leaves their files to be read until Stop.
func (s *System) Halt() {
	s.cancel()
	if s.controls != nil {
		_ = s.controls.Shutdown(context.Background())
	}
	s.tasks.Wait()
	// With every server going, there is nobody to drain to. Their disks are made to survive this.
	for _, server := range s.servers {
		server.hold(&server.down, 1)
	}
	for _, p := range s.devices {
		p.kill()
	}
	if s.field != nil {
		s.field.terminate()
	}
}

// Stop ends every process and removes a temporary data folder.
func (s *System) Stop() error {
	s.Halt()
	if s.client != nil {
		s.client.Close()
	}
	if s.temporary {
		return os.RemoveAll(s.config.Data)
	}
	return nil
}

// list names things that are numbered from 1.
func list(count int, name func(n int) string) []string {
	names := make([]string, count)
	for i := range names {
		names[i] = name(i + 1)
	}
	return names
}
