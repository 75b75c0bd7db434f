package site

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/transport/creds"
)

type partyFlags struct {
	Server    []string `sep:"none" placeholder:"NAME=HOST,..." help:"A server, and the host names or addresses that clients use for it. Repeat for each."`
	Field     []string `sep:"none" placeholder:"NAME" help:"A field process, to which 'bracket process assign' gives stations. Repeat for each. NAME=STATION,... puts stations in its certificate, as level 1 needs."`
	Device    []string `placeholder:"NAME" help:"Devices on the sensor link."`
	Inventory string   `type:"existingfile" placeholder:"FILE" help:"Lets --field and --device take patterns such as 'north-*', which stand for the matching stations or devices of this inventory."`
}

func (f *partyFlags) parties() ([]creds.Party, error) {
	var parties []creds.Party
	for _, text := range f.Server {
		name, hosts, ok := strings.Cut(text, "=")
		if !ok {
			return nil, fmt.Errorf("--server %s is not NAME=HOST", text)
		}
		parties = append(parties, creds.Party{Name: name, Server: true, Hosts: strings.Split(hosts, ",")})
	}
	known, knownDevices, err := f.listed()
	if err != nil {
		return nil, err
	}
	for _, text := range f.Field {
		name, list, named := strings.Cut(text, "=")
		if !named {
			parties = append(parties, creds.Party{Name: name, Assigned: true})
			continue
		}
		stations, err := expand("station", strings.Split(list, ","), known)
		if err != nil {
			return nil, fmt.Errorf("--field %s: %w", name, err)
		}
		parties = append(parties, creds.Party{Name: name, Stations: stations})
	}
	devices, err := expand("device", f.Device, knownDevices)
	for _, name := range devices {
		parties = append(parties, creds.Party{Name: name, Device: true})
	}
	return parties, err
}

func (f *partyFlags) listed() (stations, devices []string, err error) {
	if f.Inventory == "" {
		return nil, nil, nil
	}
	sensors, err := sheet.ReadFile(f.Inventory)
	if err != nil {
		return nil, nil, err
	}
	for _, s := range sensors.Stations {
		stations = append(stations, s.Name)
		for i := s.First; i < s.End && f.Device != nil; i++ {
			if from, linked := source.FedOf(sensors.At(i).Source).(source.Linked); linked {
				devices = append(devices, string(from.Device))
			}
		}
	}
	return stations, devices, nil
}

// expand replaces each name that ends in * by the known ones that begin like it.
func expand(kind string, patterns, known []string) ([]string, error) {
	names := map[string]bool{}
	for _, pattern := range patterns {
		prefix, wild := strings.CutSuffix(pattern, "*")
		if !wild {
			names[pattern] = true
			continue
		}
		matches := slices.DeleteFunc(slices.Clone(known), func(name string) bool { return !strings.HasPrefix(name, prefix) })
		if len(matches) == 0 {
			return nil, fmt.Errorf("%s matches no %s in --inventory", pattern, kind)
		}
		for _, name := range matches {
			names[name] = true
		}
	}
	return slices.Sorted(maps.Keys(names)), nil
}
