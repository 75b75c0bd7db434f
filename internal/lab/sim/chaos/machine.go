package chaos

import (
	"slices"

	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
)

// machine is a computer in the field. Its sensors take their samples by its clock.
type machine struct {
	world *World
	// number counts down from -1.
	number int
	clock  *sim.DriftingClock
	// faults is on its own clock, for the processes that it has yet to start.
	faults    []workload.Fault
	suspended int
}

func newMachine(w *World, index int) *machine {
	m := &machine{world: w, number: -1 - index, clock: sim.NewDriftingClock(w.now, w.now)}
	if w.Drifting {
		m.clock.SetDrift(w.now, driftPPM(w.random))
	}
	return m
}

func (m *machine) now() clock.Time { return m.clock.Read(m.world.now) }

func (w *World) machineOf(station int) *machine { return w.machines[station%len(w.machines)] }

func (m *machine) processes() []*process {
	return slices.DeleteFunc(slices.Clone(m.world.processes), func(p *process) bool { return p.machine != m || p.ended })
}

// inject takes a fault of sensors or stations. Those that are elsewhere ignore it.
func (m *machine) inject(f workload.Fault) {
	w := m.world
	hosts := func(name string) bool {
		station, known := w.Inventory.Station(name)
		return known && w.machineOf(int(station)) == m
	}
	if f.Kind == workload.Clock && w.Drifting && slices.ContainsFunc(f.Stations, hosts) {
		w.at(f.At, func() { m.clock.SetDrift(w.now, f.DriftPPM) })
	}
	from, until := m.clock.Read(clock.Time(f.At)), m.clock.Read(clock.Time(f.At+f.For))
	f.At, f.For = from.Sub(0), until.Sub(from)
	m.faults = append(m.faults, f)
	for _, p := range m.processes() {
		p.field.Inject(f)
	}
}

func (m *machine) suspend(change int) {
	m.suspended += change
	m.clock.SetStopped(m.world.now, m.suspended > 0)
}
