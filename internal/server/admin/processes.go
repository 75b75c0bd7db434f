package admin

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// The changes of which field process speaks for a station.
const AssignStations, UnassignStations = "POST /v1/processes/assign", "POST /v1/processes/unassign"

// maxAssigned is more stations than the largest site has. Every server holds their names.
const maxAssigned = 2_000_000

// StationList is the body of UnassignStations. A name that ends in * stands for all that begin like it.
type StationList struct {
	Stations []string `json:"stations"`
}

// NewAssignment is the body of AssignStations.
type NewAssignment struct {
	Process string `json:"process"`
	StationList
	// Move allows stations to be taken from another process.
	Move bool `json:"move,omitempty"`
}

// Assigned is the result of both.
type Assigned struct {
	Changed
	// Stations counts those whose process has changed.
	Stations int `json:"stations"`
	// NotInInventory has some of the stations that were assigned, and that no sensor is at yet.
	NotInInventory []string `json:"not_in_inventory,omitempty"`
}

// expand takes the known stations in order.
func (l StationList) expand(known []string, among string) (stations []string, err error) {
	if len(l.Stations) == 0 {
		return nil, rpc.Mistake("bad_station", "name at least one station")
	}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(l.Stations))) {
		prefix, wild := strings.CutSuffix(name, "*")
		if _, exact := slices.BinarySearch(known, name); !wild || exact {
			stations = append(stations, name)
			continue
		}
		from, _ := slices.BinarySearch(known, prefix)
		end := from
		for end < len(known) && strings.HasPrefix(known[end], prefix) {
			end++
		}
		if stations = append(stations, known[from:end]...); end == from {
			return nil, rpc.Mistake("bad_station", "%.100q matches no station %s; nothing was changed", name, among)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(stations))), nil
}

func assignedStations(state *registry.State) (all []string) {
	for _, p := range state.Processes.All() {
		all = append(all, p.Stations...)
	}
	return all
}

func (a *Admin) assignStations(ctx context.Context, call *rpc.Call) (_ any, err error) {
	var wanted NewAssignment
	if err := rpc.DecodeJSON(call.Body, &wanted); err != nil {
		return nil, err
	}
	var done Assigned
	done.Changed, err = a.committer.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		if level := a.levelAfter(state); level < wire.Level2 {
			return nil, rpc.Fail(http.StatusConflict, "old_level", "the site is at level %d, where only certificates name stations. "+
				"Upgrade every program, and run `bracket level raise %d`", level, wire.Level2)
		}
		var known []string
		for _, slice := range state.Site.Slices() {
			for _, station := range slice.Stations {
				known = append(known, station.Name)
			}
		}
		slices.Sort(known)
		stations, err := wanted.expand(known, "in the inventory")
		if err != nil {
			return nil, err
		}
		to := registry.Process{Name: wanted.Process, Stations: stations}
		if err := to.Check(); err != nil {
			return nil, rpc.Mistake("bad_process", "%v; nothing was changed", err)
		}
		to.Stations = slices.DeleteFunc(to.Stations, func(station string) bool { return state.Processes.Owner(station) == to.Name })
		done = Assigned{Stations: len(to.Stations)}
		for _, station := range to.Stations {
			if owner := state.Processes.Owner(station); owner != "" && !wanted.Move {
				return nil, rpc.Conflict("station %q is assigned to %s; nothing was changed. To take it from there, give --move (move over HTTP)", station, owner)
			} else if _, listed := slices.BinarySearch(known, station); !listed && len(done.NotInInventory) < 10 {
				done.NotInInventory = append(done.NotInInventory, station)
			}
		}
		if len(to.Stations) == 0 {
			return nil, nil
		} else if len(assignedStations(state))+len(to.Stations) > maxAssigned {
			return nil, rpc.Conflict("at most %d stations can be assigned; nothing was changed", maxAssigned)
		}
		return &registry.Change{Assign: []registry.Process{to}}, nil
	})
	if err == nil {
		done.Waiting = a.Peers.someWaiting(ctx)
	}
	return done, err
}

func (a *Admin) unassignStations(ctx context.Context, call *rpc.Call) (_ any, err error) {
	var wanted StationList
	if err := rpc.DecodeJSON(call.Body, &wanted); err != nil {
		return nil, err
	}
	var done Assigned
	var absent error
	done.Changed, err = a.committer.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		var stations []string
		if stations, absent = wanted.assignedIn(state); absent != nil {
			return nil, nil
		}
		done.Stations = len(stations)
		return &registry.Change{Assign: []registry.Process{{Stations: stations}}}, nil
	})
	if err == nil && absent != nil {
		err = done.nothingToRemove(absent)
	}
	return done, err
}

// assignedIn fails unless every station is assigned.
func (l StationList) assignedIn(state *registry.State) ([]string, error) {
	stations, err := l.expand(slices.Sorted(slices.Values(assignedStations(state))), "that is assigned")
	if i := slices.IndexFunc(stations, func(station string) bool { return state.Processes.Owner(station) == "" }); i >= 0 {
		return nil, rpc.Fail(http.StatusNotFound, "not_found", "station %.100q is assigned to no process; nothing was changed", stations[i])
	}
	return stations, err
}
