package chaos

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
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
	// OneWay cuts one of its routes to or from another server.
	OneWay workload.Kind = "one way"
	// Suspend pauses it, and its clock too.
	Suspend workload.Kind = "suspend"
	// Add starts a spare and makes it a member. Remove takes a member out, and soon switches it off. Neither ends.
	Add    workload.Kind = "add"
	Remove workload.Kind = "remove"
	// SlowBuild is Reload, but this server has the inventory only when the fault ends.
	SlowBuild workload.Kind = "slow build"
)

// These strike the field machine whose index is Fault.Server.
const (
	// SuspendField stops its processes, its sensors and its clock.
	SuspendField workload.Kind = "suspend field"
	// KillField ends its processes, and starts a new one when the fault ends.
	KillField workload.Kind = "kill field"
	// SecondCopy runs another process with the same stations.
	SecondCopy workload.Kind = "second copy"
)

// rewindAge is the most by which a rewound disk is out of date.
const rewindAge = 10 * time.Second

// Inject schedules a fault.
func (w *World) Inject(f workload.Fault) {
	w.at(f.At, func() { w.tracef("fault: %+v", f) })
	switch {
	case f.Kind.InField():
		w.fieldFaults = append(w.fieldFaults, f)
		for _, m := range w.machines {
			m.inject(f)
		}
	case f.Kind == SuspendField || f.Kind == KillField || f.Kind == SecondCopy:
		w.at(f.At, func() { w.after(f.For, w.machines[f.Server].strike(f)) })
	case f.Kind == workload.Blackout:
		for _, s := range w.servers {
			w.Inject(workload.Fault{At: f.At, For: f.For + w.upTo(time.Second/2), Kind: workload.Kill, Server: s.number})
		}
	case f.Kind == workload.Rewind:
		w.at(f.At-w.upTo(rewindAge), func() { w.rewindLater(f) })
	default:
		w.at(f.At, func() { w.after(f.For, w.strike(f, w.server(f.Server))) })
	}
}

// server finds a fault's victim. If that is a leader and none leads, any will do.
func (w *World) server(number int) *server {
	if number > 0 {
		return w.servers[number-1]
	} else if number == workload.RaftLeader {
		return cmp.Or(w.raftLeader(), w.servers[0])
	}
	found := w.servers[0]
	for _, s := range w.servers {
		if !s.running() {
			continue
		}
		if stationsAt := s.life.stationsAt(); stationsAt != nil {
			for _, other := range w.servers {
				if stationsAt[other.number] > stationsAt[found.number] {
					found = other
				}
			}
			break
		}
	}
	return found
}

func (w *World) rewindLater(f workload.Fault) {
	var old []*disk.Memory
	for _, s := range w.servers {
		old = append(old, s.disk.Copy())
	}
	w.at(f.At, func() {
		s := w.server(f.Server)
		w.after(f.For, w.strike(f, s))
		s.disk, s.recalled = old[s.number-1], nil
		s.disk.Crash()
	})
}

// strike begins a fault, and returns what ends it.
func (w *World) strike(f workload.Fault, s *server) (mend func()) {
	w.tracef("%s server %d", f.Kind, s.number)
	switch f.Kind {
	case workload.Kill, workload.Rewind:
		s.kill()
		return s.revive
	case workload.Wipe:
		s.wipe()
		return s.revive
	case workload.Pause:
		s.paused++
		return func() { s.paused-- }
	case Suspend:
		w.timeLost += f.For + step
		s.stoodStill = true
		s.suspend(1)
		return func() { s.suspend(-1) }
	case workload.Isolate, Partition:
		return w.sever(w.routesOf(s, f.Kind))
	case workload.LoseCentre:
		return w.loseCentre(w.Centres.ofMachine(s.number))
	case OneWay:
		other := 1 + (s.number+w.random.IntN(len(w.servers)-1))%len(w.servers)
		return w.sever([]route{oneOf(dice{w.random}, route{s.number, other}, route{other, s.number})})
	case Reconnect:
		for _, p := range w.processes {
			p.hangUp(s.number-1, w.upTo(2*time.Second))
		}
	case Reload:
		w.reload(nil, 0)
	case SlowBuild:
		w.reload(s, f.For)
	case Regroup:
		w.regroup()
	case Steal:
		s.thefts++
		return func() { s.thefts-- }
	case Stall:
		return s.stall()
	case WallStep:
		s.setWallClock(time.Duration(2*w.random.IntN(2)-1) * time.Hour)
		return func() { s.setWallClock(0) }
	case workload.Drain:
		return s.drain()
	case Add, Remove:
		w.changeServers(change{s, f.Kind == Add})
	}
	return func() {}
}

func (m *machine) strike(f workload.Fault) (mend func()) {
	switch f.Kind {
	case SuspendField:
		m.world.timeLost += f.For + step
		m.suspend(1)
		return func() { m.suspend(-1) }
	case KillField:
		for _, p := range m.processes() {
			p.end()
		}
		return func() { m.startProcess() }
	default:
		p := m.startProcess()
		return func() {
			if len(m.processes()) > 1 {
				p.end()
			}
		}
	}
}

// reload makes a new version of the inventory. Each server takes a moment to build it, and the slow one longer.
func (w *World) reload(slow *server, extra time.Duration) {
	edited, err := w.editedInventory()
	if err != nil {
		w.breachf("the edited inventory is refused: %v", err)
		return
	}
	w.publishWhole(edited, slow, extra)
}

// publishWhole leaves each station in its partition.
func (w *World) publishWhole(edited *inventory.Inventory, slow *server, extra time.Duration) {
	w.traceEdit(edited)
	site := inventory.SiteOf(edited)
	if last := w.catalog.Site(); last.IsSplit() {
		site = mustCode(last.Replaced(edited))
	}
	w.propose(proposal{site, edited}, slow, extra)
}

// publish makes a site the next version.
func (w *World) publish(site *inventory.Site) {
	w.propose(proposal{site, w.whole}, nil, 0)
}

func (w *World) succeed(p proposal) {
	w.version, w.superseded = w.version+1, append(w.superseded, w.catalog)
	w.whole, w.catalog = p.whole, query.NewSiteCatalog(p.site, w.version, w.catalog)
}

func (w *World) propose(p proposal, slow *server, extra time.Duration) {
	if w.LoggedEdits {
		w.proposeEdit(p)
		return
	}
	w.succeed(p)
	catalog := w.catalog
	for _, s := range w.servers {
		building := w.upTo(time.Second / 2)
		if s == slow {
			building += extra
		}
		w.after(max(building, s.buildsFrom-w.Now()), func() {
			if s.life != nil {
				s.life.build(catalog)
			}
		})
	}
}

// editedInventory changes only what leaves the truth as it is, unless the site has editions. A new cost concerns only the servers.
// A new rate changes a station's sensor list, and starts the sensor afresh.
func (w *World) editedInventory() (*inventory.Inventory, error) {
	if w.editions != nil {
		return w.editions.next(w.Now())
	}
	sensors := slices.Clone(w.Inventory.List())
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
	return inventory.New(sensors, labels)
}

func (w *World) routesOf(s *server, kind workload.Kind) []route {
	var routes []route
	for other := -w.Processes; other <= len(w.servers); other++ {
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
