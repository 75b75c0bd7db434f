package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/workload"
)

func init() {
	register("up", "Run servers and a simulated grid on this machine, until Ctrl-C.", &upCommand{})
}

// systemFlags describe the processes that up and bench start.
type systemFlags struct {
	Servers int    `help:"Number of servers." default:"3"`
	Data    string `help:"Folder for the servers' disks and all logs. By default a temporary one, removed at the end." type:"path" placeholder:"DIR"`
	Policy  string `help:"How servers shape promises. By default, the servers' own default." placeholder:"NAME"`
	Port    int    `help:"Server n serves HTTP on this port + n - 1. The next 99 ports may be used." default:"7400"`
	StartAt int64  `help:"The workload's time zero. By default, when all is ready." placeholder:"UNIX_MS"`
}

func (f *systemFlags) start(ctx context.Context, grid gridFlags, w *workload.Workload, record bool) (*launch.System, error) {
	faults, errFaults := w.Faults()
	program, errProgram := os.Executable()
	if err := errors.Join(errFaults, errProgram); err != nil {
		return nil, err
	}
	config := launch.Config{
		Program: program, Inventory: w.Inventory, Faults: faults,
		WorkloadFlags: []string{"--seed", fmt.Sprint(grid.Seed), "--scale", fmt.Sprint(grid.Scale)},
		Servers:       f.Servers, Port: f.Port, Data: f.Data, Policy: f.Policy, Record: record, Log: os.Stderr,
	}
	if grid.Workload != "" {
		config.WorkloadFlags = append(config.WorkloadFlags, "--workload", grid.Workload)
	}
	if f.StartAt != 0 {
		config.Zero = time.UnixMilli(f.StartAt)
	}
	fmt.Fprintf(os.Stderr, "Starting %d servers, and %d sensors in %d stations.\n", f.Servers, len(w.Inventory.Sensors), len(w.Inventory.Stations))
	return launch.Start(ctx, config)
}

type upCommand struct {
	gridFlags
	systemFlags
	Record bool `help:"Note every acknowledged report in field-N.record, in the --data folder."`
}

func (c *upCommand) Run(ctx context.Context) error {
	w, err := c.choose(0, 0)
	if err != nil {
		return err
	}
	system, err := c.start(ctx, c.gridFlags, w, c.Record)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	c.printGuide(system)
	for {
		select {
		case err := <-system.Exits():
			// The rest runs on, so that anyone may kill a process and watch what happens.
			fmt.Fprintln(os.Stderr, err)
		case <-ctx.Done():
			return system.Stop()
		}
	}
}

func (c *upCommand) printGuide(system *launch.System) {
	urls := system.URLs()
	fmt.Printf("Bracket is ready.\n  console  %s/\n  servers  %s\n  field    %s/field\n  logs     %s\n  time 0   %d (Unix ms)\n",
		urls[0], strings.Join(urls, " "), system.ControlsURL(), system.Data(), system.Zero().UnixMilli())
	if c.Workload == "" {
		servers := ""
		if c.Port != 7400 {
			servers = " --server " + strings.Join(urls, ",")
		}
		fmt.Printf("Try:\n  bracket query 'count(temperature > 95)' --accuracy 25 --deadline 500ms%s\n", servers)
	}
	fmt.Println("Ctrl-C stops everything.")
}
