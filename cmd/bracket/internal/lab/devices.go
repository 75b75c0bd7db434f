package lab

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime/debug"

	"halden.example/bracket/internal/field/sensorsocket"
	"halden.example/bracket/internal/lab/fleet"
	"halden.example/bracket/internal/lab/sim/live"
	"halden.example/bracket/internal/transport/creds"
)

// connectionsGCPercent makes collections rare. Each must visit the goroutines of every DTLS connection, and delays their datagrams.
const connectionsGCPercent = 400

// socketFlags are how up and bench tell the simulated field and its devices where they meet.
type socketFlags struct {
	// Sockets has a UDP address for each field process.
	Sockets    []string `hidden:""`
	DeviceKeys string   `hidden:""`
}

func (f *socketFlags) serveDevices(ctx context.Context, field *live.Part) error {
	for process, address := range f.Sockets {
		identity, err := creds.Open(ctx, filepath.Join(f.DeviceKeys, fleet.StationsKey))
		if err != nil {
			return err
		}
		socket, err := sensorsocket.Listen(address, identity)
		if err != nil {
			return err
		}
		go field.ServeDevices(ctx, process, socket)
	}
	return nil
}

type devicesCommand struct {
	gridFlags
	socketFlags
	Part part `help:"Run the devices of every Nth station, starting with the ith." default:"1/1" placeholder:"i/N"`
}

func (c *devicesCommand) Run(ctx context.Context) error {
	if len(c.Sockets) == 0 {
		return errors.New("run `bracket up --sensor-link` or `bracket bench --sensor-link`, which start this command")
	}
	w, err := c.choose(0, 0)
	if err != nil {
		return err
	}
	devices, errDevices := fleet.Of(w.Inventory)
	truth, errTruth := w.Truth(c.Part.hosts)
	if err := errors.Join(errDevices, errTruth); err != nil {
		return err
	}
	debug.SetGCPercent(connectionsGCPercent)
	fmt.Println("ready")
	// The input ends once the stations are listening.
	if _, err := io.Copy(io.Discard, os.Stdin); err != nil {
		return err
	}
	return devices.Run(ctx, fleet.Share{Hosts: c.Part.hosts, Truth: truth, Sockets: c.Sockets, Keys: c.DeviceKeys})
}
