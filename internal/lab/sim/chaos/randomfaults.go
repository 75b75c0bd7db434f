package chaos

import (
	"time"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/workload"
)

func (d dice) weather() Weather {
	return Weather{
		Delay: d.between(time.Millisecond, 40*time.Millisecond), Sync: d.between(time.Millisecond, 100*time.Millisecond),
		Loss: oneOf(d, 0, 0, 0.005, 0.05), Repeat: oneOf(d, 0, 0.05), Stray: oneOf(d, 0, 0, 0.002, 0.02),
		SensorLoss: oneOf(d, 0, 0.02, 0.2),
	}
}

// faults draws faults that overlap freely and are all over by healed.
func (d dice) faults(site *Site, healed time.Duration) []workload.Fault {
	// Only these servers lose their disks. If a majority did, no cluster could know what it had promised.
	fragile := d.Perm(site.Servers)[:site.Servers/2]
	var faults []workload.Fault
	for range d.IntN(16) {
		var f workload.Fault
		if d.IntN(2) == 0 {
			f = d.fieldFault(site.Inventory)
		} else {
			f = d.serverFault(site.Servers, fragile)
		}
		f.At = time.Duration(d.Int64N(int64(healed)))
		f.For = min(healed-f.At, oneOf(d, d.between(10*time.Millisecond, time.Second), d.between(time.Second/2, 12*time.Second)))
		faults = append(faults, f)
	}
	return faults
}

func (d dice) fieldFault(v *inventory.Inventory) workload.Fault {
	f := workload.Fault{
		Kind:    oneOf(d, workload.Slow, workload.Cut, workload.Cut, workload.Restart, workload.Clock),
		Latency: d.between(100*time.Millisecond, 4*time.Second), DriftPPM: driftPPM(d.Rand),
	}
	bySensor := (f.Kind == workload.Slow || f.Kind == workload.Cut) && d.IntN(2) == 0
	for range 1 + d.IntN(2) {
		if bySensor {
			f.Sensors = append(f.Sensors, oneOf(d, v.Sensors...).ID)
		} else {
			f.Stations = append(f.Stations, oneOf(d, v.Stations...).Name)
		}
	}
	return f
}

func (d dice) serverFault(servers int, fragile []int) workload.Fault {
	f := workload.Fault{
		Kind: oneOf(d, workload.Kill, workload.Kill, workload.Pause, workload.Pause, workload.Isolate, Partition, Partition,
			workload.Wipe, workload.Rewind, workload.Blackout, Reconnect, Reload, WallStep, workload.Drain),
		Server: oneOf(d, workload.Leader, 1+d.IntN(servers)),
	}
	if f.Kind == workload.Wipe || f.Kind == workload.Rewind {
		f.Server = 1 + oneOf(d, fragile...)
	}
	return f
}

// handovers draws a drain or a new inventory for the leader every second or so. Among the other faults
// they are too rare, and too short, for many to be completed.
func (d dice) handovers(healed time.Duration) (faults []workload.Fault) {
	for at := time.Second; at < healed; at += d.between(time.Second/4, 3*time.Second) {
		f := workload.Fault{At: at, Kind: oneOf(d, workload.Drain, workload.Drain, Reload), Server: workload.Leader}
		f.For = min(healed-at, d.between(time.Second/2, 4*time.Second))
		faults = append(faults, f)
	}
	return faults
}
