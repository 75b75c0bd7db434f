package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"runtime/debug"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/base/memory"
	"halden.example/bracket/internal/lab/distance"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/sim/live"
	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/internal/transport/fieldlink"
)

// simulatedSensorBytes is what a sensor adds to the heap once its station has its list, with the garbage of its first contacts.
// Real stations each have a small heap. One collection of a million sensors' takes seconds of CPU, which a cold start cannot spare.
const simulatedSensorBytes = 10_000

type simulateCommand struct {
	gridFlags
	cli.UplinkFlags
	StartAt      int64  `help:"The workload's time zero; by default, now. Give every part the same." placeholder:"UNIX_MS" xor:"start"`
	StartOnStdin bool   `help:"Once loaded, read the time zero from standard input, as one line of Unix milliseconds." xor:"start"`
	Part         part   `help:"Host every Nth station, starting with the ith." default:"1/1" placeholder:"i/N"`
	Processes    int    `help:"Deal the part's stations among this many field processes, each with its own links." default:"1" placeholder:"N"`
	Listen       string `help:"Address for GET /field. On loopback it also serves POST /cut." placeholder:"HOST:PORT"`
	Record       string `help:"File in which to note every acknowledged report." type:"path" placeholder:"FILE"`
	Totals       string `help:"File in which to note the running cost each second, for 'judge --totals'." type:"path" placeholder:"FILE"`
	// With these, bench has the processes stand near each centre in turn, and dial through its relays.
	ViaCentres []string `hidden:""`
	ViaNear    bool     `hidden:""`
	// With these, up and bench run the devices in other processes.
	socketFlags
	SensorLoss float64 `hidden:""`
}

// uplink is the servers as one of the processes reaches them.
func (c *simulateCommand) uplink(process int) *cli.UplinkFlags {
	uplink := c.UplinkFlags
	if centres := (distance.Centres{OfServer: c.ViaCentres, Near: c.ViaNear}); len(c.ViaCentres) == len(c.Server) {
		uplink.Server, uplink.Near = centres.From(process%(slices.Max(centres.Numbers())+1), c.Server)
	}
	return &uplink
}

func (c *simulateCommand) Run(ctx context.Context) error {
	identity, err := c.Identity(ctx)
	if err != nil {
		return err
	}
	configs, err := c.load()
	if err != nil {
		return err
	}
	if len(c.Sockets) > 0 {
		debug.SetGCPercent(connectionsGCPercent)
	}
	debug.FreeOSMemory() // Loading leaves much garbage, and many parts may share a machine.
	memory.PutOffCollection(memory.Reserve(uint64(configs[0].Inventory.Len()/c.Part.of) * simulatedSensorBytes))
	fmt.Println("ready")
	start, err := c.timeZero(ctx)
	if err != nil {
		return err
	}
	process, err := live.New(configs, func(process int) *fieldlink.Links { return c.uplink(process).Dial(ctx, identity) }, start, c.Record)
	if err != nil {
		return err
	}
	if err := c.serveDevices(ctx, process); err != nil {
		return err
	}
	if c.Listen != "" {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", c.Listen)
		if err != nil {
			return err
		}
		onLoopback := creds.RequireLoopback(c.Listen) == nil
		controls := &http.Server{Handler: process.Handler(onLoopback), ReadHeaderTimeout: 5 * time.Second}
		defer func() { _ = controls.Close() }()
		go func() { _ = controls.Serve(listener) }()
	}
	tasks, ctx := errgroup.WithContext(ctx)
	if c.Totals != "" {
		file, err := os.Create(c.Totals)
		if err != nil {
			return fmt.Errorf("--totals: %w", err)
		}
		tasks.Go(func() error { return errors.Join(process.LogTotals(ctx, file), file.Close()) })
	}
	tasks.Go(func() error { return process.Run(ctx) })
	return tasks.Wait()
}

func (c *simulateCommand) timeZero(ctx context.Context) (time.Time, error) {
	if !c.StartOnStdin {
		return time.UnixMilli(cmp.Or(c.StartAt, time.Now().UnixMilli())), nil
	}
	var ms int64
	read := make(chan error, 1)
	go func() {
		_, err := fmt.Scanln(&ms)
		read <- err
	}()
	select {
	case <-ctx.Done():
		return time.Time{}, ctx.Err()
	case err := <-read:
		if err != nil {
			return time.Time{}, fmt.Errorf("reading the time zero from standard input: %w", err)
		}
		return time.UnixMilli(ms), nil
	}
}

func (c *simulateCommand) load() ([]sim.Config, error) {
	w, err := c.choose(0, 0)
	if err != nil {
		return nil, err
	}
	if most := max(1, len(w.Inventory.Stations)/c.Part.of); c.Processes < 1 || c.Processes > most {
		return nil, fmt.Errorf("--processes must be from 1 to %d for this part, not %d", most, c.Processes)
	}
	truth, errTruth := w.Truth(c.Part.hosts)
	faults, errFaults := w.Faults()
	configs := make([]sim.Config, c.Processes)
	for i := range configs {
		share := part{c.Part.index + i*c.Part.of, c.Processes * c.Part.of}
		configs[i] = sim.Config{
			Inventory: w.Inventory, Truth: truth, Faults: faults, Hosts: share.hosts,
			Servers: len(c.Server), Near: c.uplink(i).NearLinks(), Seed: c.Seed<<32 + uint64(share.index),
			SensorLink: &sim.SensorLink{Remote: len(c.Sockets) > 0, Loss: c.SensorLoss},
		}
	}
	return configs, errors.Join(errTruth, errFaults)
}
