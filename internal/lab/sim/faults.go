package sim

import (
	"slices"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
)

// faults is what has yet to end, and its present effect on sensors, by their index in the inventory.
type faults struct {
	pending []workload.Fault
	cut     map[int32]bool
	slow    map[int32]time.Duration
	// allCut means that the process as a whole is out of reach.
	allCut bool
}

// Inject schedules a fault. Faults may overlap: a sensor is then cut if any cuts it, and as slow as the slowest makes it.
func (f *Field) Inject(fault workload.Fault) {
	if !fault.Kind.InField() {
		return
	}
	// Even the briefest restart must be seen to begin.
	fault.For = max(fault.For, time.Millisecond)
	f.faults.pending = append(f.faults.pending, fault)
	f.wheel.Add(clock.Time(fault.At), event{kind: call, do: f.applyFaults})
	f.wheel.Add(clock.Time(fault.At+fault.For), event{kind: call, do: f.applyFaults})
}

// siteFaults is the joint effect of the present faults on one station.
type siteFaults struct{ cut, down bool }

// applyFaults works out afresh what is broken now.
func (f *Field) applyFaults() {
	now := time.Duration(f.now)
	f.faults.pending = slices.DeleteFunc(f.faults.pending, func(fault workload.Fault) bool { return fault.At+fault.For <= now })
	f.faults.cut, f.faults.slow = map[int32]bool{}, map[int32]time.Duration{}
	effects := make([]siteFaults, len(f.sites))
	for i := range f.faults.pending {
		if fault := &f.faults.pending[i]; fault.At <= now {
			f.strike(fault, effects)
		}
	}
	f.faults.allCut = !slices.ContainsFunc(effects, func(e siteFaults) bool { return !e.cut })
	for i, effect := range effects {
		s := &f.sites[i]
		if effect.down && !s.down {
			s.enrolment, s.kept, s.hub = s.enrolment+1, nil, nil // Its sensors stop.
		} else if s.down && !effect.down {
			s.ackLog = ackLog{}
			f.host.Restart(f.now, i)
		}
		s.cut, s.down = effect.cut, effect.down
		for j := range s.devices {
			f.afflict(&s.devices[j])
		}
	}
}

func (f *Field) strike(fault *workload.Fault, effects []siteFaults) {
	cuts := fault.Kind == workload.Cut || fault.Kind == workload.Restart
	strikeSensor := func(id int32) {
		if cuts {
			f.faults.cut[id] = true
		} else if fault.Kind == workload.Slow {
			f.faults.slow[id] = max(f.faults.slow[id], fault.Latency)
		}
	}
	for _, name := range fault.Sensors {
		if id, ok := f.config.Inventory.Find(name); ok {
			strikeSensor(id)
		}
	}
	for _, name := range fault.Stations {
		i, hosted := f.byName[name]
		if !hosted {
			continue
		}
		effect := &effects[i]
		effect.cut, effect.down = effect.cut || cuts, effect.down || fault.Kind == workload.Restart
		for id := f.sites[i].First; id < f.sites[i].End; id++ {
			strikeSensor(id)
		}
	}
}

// afflict gives a device's link its present state.
func (f *Field) afflict(d *device) {
	latency, slow := f.faults.slow[d.id]
	if !slow {
		latency = f.config.Inventory.Numbers(d.id).Latency
	}
	d.cut, d.latency = f.faults.cut[d.id], latency
}
