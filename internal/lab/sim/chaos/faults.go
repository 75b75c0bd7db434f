package chaos

import (
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/query"
)

// These faults of a server come on top of those that a workload can hold.
const (
	// Partition cuts some of its routes to other machines, each in one direction or both.
	Partition workload.Kind = "partition"
	// Reconnect makes every field process open a new connection. The server sees the old ones close up to 2 s later.
	Reconnect workload.Kind = "reconnect"
	// Reload gives it the inventory anew, perhaps with an edit.
	Reload workload.Kind = "reload"
	// WallStep sets its wall clock an hour ahead or back, until the fault ends.
	WallStep workload.Kind = "wall step"
)

// rewindAge is the most by which a rewound disk is out of date.
const rewindAge = 10 * time.Second

// Inject schedules a fault.
func (w *World) Inject(f workload.Fault) {
	w.at(f.At, func() { w.tracef("fault: %+v", f) })
	switch {
	case f.Kind.InField():
		w.fieldFaults = append(w.fieldFaults, f)
		for _, p := range w.processes {
			p.field.Inject(f)
		}
	case f.Kind == workload.Blackout:
		for _, s := range w.servers {
			w.Inject(workload.Fault{At: f.At, For: f.For + w.upTo(time.Second/2), Kind: workload.Kill, Server: s.number})
		}
	case f.Kind == workload.Rewind:
		w.at(f.At-w.upTo(rewindAge), func() { w.rewindLater(f) })
	default:
		w.at(f.At, func() { w.after(f.For, w.strike(f.Kind, w.server(f.Server))) })
	}
}

// server finds a fault's victim. If that is the leader and none leads, any will do.
func (w *World) server(number int) *server {
	if number != workload.Leader {
		return w.servers[number-1]
	}
	found := w.servers[0]
	for _, s := range w.servers {
		if s.life == nil {
			continue
		}
		if report := s.life.node.Report(s.now()); report != nil {
			for _, other := range w.servers {
				if report.StationsAt[other.number] > report.StationsAt[found.number] {
					found = other
				}
			}
			break
		}
	}
	return found
}

func (w *World) rewindLater(f workload.Fault) {
	s := w.server(f.Server)
	old := s.disk.Copy()
	w.at(f.At, func() {
		w.after(f.For, w.strike(workload.Kill, s))
		s.disk = old
		s.disk.Crash()
	})
}

// strike begins a fault, and returns what ends it.
func (w *World) strike(kind workload.Kind, s *server) (mend func()) {
	w.tracef("%s server %d", kind, s.number)
	switch kind {
	case workload.Kill:
		s.kill()
		return s.revive
	case workload.Wipe:
		s.wipe()
		return s.revive
	case workload.Pause:
		s.paused++
		return func() { s.paused-- }
	case workload.Isolate, Partition:
		return w.sever(w.routesOf(s, kind))
	case Reconnect:
		for _, p := range w.processes {
			p.hangUp(s.number-1, w.upTo(2*time.Second))
		}
	case Reload:
		w.catalog, w.version = w.editedCatalog(), w.version+1
		for _, s := range w.servers {
			w.after(w.upTo(time.Second/2), func() {
				if s.life != nil {
					s.life.loadGrid()
				}
			})
		}
	case WallStep:
		s.setWallClock(time.Duration(2*w.random.IntN(2)-1) * time.Hour)
		return func() { s.setWallClock(0) }
	case workload.Drain:
		if s.life != nil {
			s.life.drain()
		}
		return func() { w.strike(workload.Kill, s)() }
	}
	return func() {}
}

// editedCatalog changes only what leaves the truth as it is. A new cost concerns only the servers. A new rate
// changes a station's roster, and starts the sensor afresh.
func (w *World) editedCatalog() *query.Catalog {
	sensors := slices.Clone(w.Inventory.Sensors)
	for range w.random.IntN(3) {
		edited := &sensors[w.random.IntN(len(sensors))]
		edited.Cost++
		if w.chance(0.5) {
			edited.MaxRate *= 2
		}
	}
	labels := map[string][]string{}
	for _, name := range w.Inventory.LabelNames() {
		for i := range sensors {
			labels[name] = append(labels[name], w.Inventory.Label(int32(i), name))
		}
	}
	edited, err := inventory.New(sensors, labels)
	if err != nil {
		w.breachf("the edited inventory is refused: %v", err)
		return w.catalog
	}
	return query.NewCatalog(edited)
}

func (w *World) routesOf(s *server, kind workload.Kind) []route {
	var routes []route
	for other := -w.Processes; other <= w.Servers; other++ {
		for _, r := range []route{{s.number, other}, {other, s.number}} {
			if kind == workload.Isolate && other > 0 || kind == Partition && w.chance(0.5) {
				routes = append(routes, r)
			}
		}
	}
	return routes
}

func (w *World) sever(routes []route) (mend func()) {
	count := func(change int) {
		for _, r := range routes {
			w.severed[r] += change
		}
	}
	count(1)
	return func() { count(-1) }
}

// driftPPM favours the extremes, where an allowance that is too small would show.
func driftPPM(random *rand.Rand) float64 {
	return workload.MaxDriftPPM * min(1, max(-1, 4*random.Float64()-2))
}
