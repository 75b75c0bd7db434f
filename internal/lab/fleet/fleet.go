// Package fleet plays a workload's sensors as real devices, each with its own key, socket and DTLS connection to its station.
package fleet

import (
	"context"
	"fmt"
	"os"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/transport/creds"
)

const (
	// Each device takes one of the machine's ephemeral ports, of which Linux has about 28,000.
	mostDevices = 25_000
	// StationsKey names the folder of the key that every simulated station shows to its devices.
	StationsKey = "simulated-stations"
)

// Fleet is the devices of an inventory.
type Fleet struct {
	// Inventory has the same sensors in the same order as the workload's, with their devices as sources.
	Inventory *inventory.Inventory
	Devices   []*Device
}

// Device names its station, and the sensor of each point, by their indexes in the inventory.
type Device struct {
	Name    string
	Station int
	Points  map[string]int32
}

// Of gives each simulated sensor a device of its own with free signals, unless it is read on demand.
// A sensor that already names a device keeps it.
func Of(v *inventory.Inventory) (*Fleet, error) {
	linked, err := link(v)
	if err != nil {
		return nil, err
	}
	f, byName := &Fleet{Inventory: linked}, map[source.DeviceName]*Device{}
	for station, s := range linked.Stations {
		for id := s.First; id < s.End; id++ {
			from, ok := source.FedOf(linked.At(id).Source).(source.Linked)
			if !ok {
				continue
			}
			d := byName[from.Device]
			if d == nil {
				d = &Device{Name: string(from.Device), Station: station, Points: map[string]int32{}}
				byName[from.Device], f.Devices = d, append(f.Devices, d)
			}
			if d.Station != station {
				return nil, fmt.Errorf("device %s has points in stations %s and %s; give a simulated device only one", d.Name, linked.Stations[d.Station].Name, s.Name)
			}
			d.Points[from.Point] = id
		}
	}
	if n := len(f.Devices); n < 1 || n > mostDevices {
		return nil, fmt.Errorf("one machine can run from 1 to %d devices, and this workload has %d; try the built-in grid with --scale 0.1", mostDevices, n)
	}
	return f, nil
}

func link(v *inventory.Inventory) (*inventory.Inventory, error) {
	sensors, labels := make([]inventory.Sensor, v.Len()), map[string][]string{}
	for id := range int32(v.Len()) {
		s := v.At(id)
		if s.Source == "" && s.Kind() == wire.Periodic {
			s.Source = fmt.Sprintf("sensor://simulated-%d/value?heartbeat_ms=1&signals=free", id)
		}
		sensors[id] = s
		for _, name := range v.LabelNames() {
			labels[name] = append(labels[name], v.Label(id, name))
		}
	}
	return inventory.New(sensors, labels)
}

// IssueKeys replaces dir with a new authority, a folder for each device, and StationsKey.
func (f *Fleet) IssueKeys(ctx context.Context, dir string) error {
	if err := os.RemoveAll(dir); err != nil {
		return err
	}
	names := make([]string, len(f.Devices))
	for i, d := range f.Devices {
		names[i] = d.Name
	}
	// A device checks only that its station's certificate names some station.
	return creds.CreateThrowaway(ctx, dir, creds.Party{Name: StationsKey, Stations: []string{f.Inventory.Stations[0].Name}}, names)
}
