package registry

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/trail"
	"halden.example/bracket/internal/transport/creds"
)

// Process is a field process, by the name in its certificate, and some stations in order.
type Process struct {
	Name     string   `json:"name"`
	Stations []string `json:"stations"`
}

// Check is for one that is to be given its stations.
func (p Process) Check() error {
	if err := creds.CheckName(p.Name); err != nil {
		return err
	}
	for _, station := range p.Stations {
		if err := inventory.CheckStationName(station); err != nil {
			return err
		}
	}
	return nil
}

// Processes says which field process each station is assigned to. That overrides what any certificate names.
// It is immutable, and nil while there are none.
type Processes struct {
	all    []Process
	owners func() map[string]string
	digest func() string
}

// NewProcesses takes what All gave.
func NewProcesses(all []Process) *Processes {
	if len(all) == 0 {
		return nil
	}
	return &Processes{all, sync.OnceValue(func() map[string]string {
		owners := map[string]string{}
		for _, p := range all {
			for _, station := range p.Stations {
				owners[station] = p.Name
			}
		}
		return owners
	}), sync.OnceValue(func() string { return fmt.Sprintf("%x", sha256.Sum256(fmt.Appendf(nil, "%q", all))) })}
}

// Digest tells assignments apart.
func (p *Processes) Digest() string {
	if p == nil {
		return ""
	}
	return p.digest()
}

// All is in the order of their names.
func (p *Processes) All() []Process {
	if p == nil {
		return nil
	}
	return p.all
}

// StationsOf is in order.
func (p *Processes) StationsOf(name string) []string {
	if i, found := slices.BinarySearchFunc(p.All(), name, func(p Process, name string) int { return strings.Compare(p.Name, name) }); found {
		return p.all[i].Stations
	}
	return nil
}

// Owner is empty for a station that is assigned to none.
func (p *Processes) Owner(station string) string {
	if p == nil {
		return ""
	}
	return p.owners()[station]
}

// with gives each process its stations, and takes them from any other. An empty name only takes them.
func (p *Processes) with(assigned []Process) *Processes {
	if len(assigned) == 0 {
		return p
	}
	moved, byName := map[string]string{}, map[string][]string{}
	for _, to := range assigned {
		for _, station := range to.Stations {
			moved[station] = to.Name
		}
	}
	for station, name := range moved {
		byName[name] = append(byName[name], station)
	}
	for _, from := range p.All() {
		for _, station := range from.Stations {
			if _, moves := moved[station]; !moves {
				byName[from.Name] = append(byName[from.Name], station)
			}
		}
	}
	delete(byName, "")
	var all []Process
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		slices.Sort(byName[name])
		all = append(all, Process{name, byName[name]})
	}
	return NewProcesses(all)
}

func (p *Processes) describe(d *trail.Draft, assigned []Process) {
	for _, to := range assigned {
		for _, station := range to.Stations {
			d.Set(trail.Station, station, "process", p.Owner(station), to.Name)
		}
	}
}

func checkProcesses(all []Process) (err error) {
	for _, p := range all {
		if wrong := p.Check(); wrong != nil {
			err = errors.Join(err, fmt.Errorf("field process %.70q: %w", p.Name, wrong))
		}
	}
	return err
}
