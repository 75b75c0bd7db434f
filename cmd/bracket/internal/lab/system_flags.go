package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"halden.example/bracket/internal/lab/fleet"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/workload"
)

// systemFlags describe the processes that up and bench start.
type systemFlags struct {
	Servers        int      `help:"Number of servers." default:"3"`
	Centres        []string `help:"The centre of each server, as in a,b,c,a,b. It guides where partitions are placed." placeholder:"NAME"`
	Partitions     int      `help:"About how many partitions to divide the sensors into. By default, the servers choose." placeholder:"N"`
	FieldProcesses int      `help:"Number of simulated field processes, each with its own links." default:"20"`
	Data           string   `help:"Folder for the servers' disks and all logs. By default a temporary one, removed at the end." type:"path" placeholder:"DIR"`
	Policy         string   `help:"How servers shape the sensors' bands. By default, the servers' own default." placeholder:"NAME"`
	Port           int      `help:"Server n serves HTTP on this port + n - 1. The next 99 ports may be used." default:"7400"`
	StartAt        int64    `help:"The workload's time zero. By default, when all is ready." placeholder:"UNIX_MS"`
	SensorLink     bool     `help:"Run the sensors as devices in processes of their own, over UDP and DTLS. At most 25,000; try --scale 0.1."`
	SensorLoss     float64  `help:"With --sensor-link, the share of its datagrams to lose, such as 0.05." placeholder:"SHARE"`
}

func (f *systemFlags) start(ctx context.Context, grid gridFlags, w *workload.Workload, apart distanceFlags, record bool) (*launch.System, error) {
	faults, errFaults := w.Faults()
	program, errProgram := os.Executable()
	if err := errors.Join(errFaults, errProgram); err != nil {
		return nil, err
	}
	config := launch.Config{
		Program: program, Inventory: w.Inventory, Faults: faults, SensorLoss: f.SensorLoss,
		WorkloadFlags: grid.arguments(), Centres: apart.between(f.Centres), Partitions: f.Partitions,
		Servers: f.Servers, FieldProcesses: f.FieldProcesses, Port: f.Port, Data: f.Data, Policy: f.Policy, Record: record, Log: os.Stderr,
	}
	if f.SensorLink {
		devices, err := fleet.Of(w.Inventory)
		if err != nil {
			return nil, fmt.Errorf("--sensor-link: %w", err)
		}
		config.Fleet, config.Inventory = devices, devices.Inventory
	}
	if f.StartAt != 0 {
		config.Zero = time.UnixMilli(f.StartAt)
	}
	fmt.Fprintf(os.Stderr, "Starting %d servers, and %d sensors in %d stations.\n", f.Servers, w.Inventory.Len(), len(w.Inventory.Stations))
	return launch.Start(ctx, config)
}
