package chaos

import (
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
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
	// Only one machine's clock loses time, since the others must tell it so.
	suspension := workload.Fault{Kind: Suspend, Server: 1 + d.IntN(site.Servers)}
	if site.Servers == 1 || d.IntN(3) == 0 {
		suspension = workload.Fault{Kind: SuspendField, Server: d.IntN(site.Processes)}
	}
	var faults []workload.Fault
	for range d.IntN(16) {
		var f workload.Fault
		switch n := d.IntN(20); {
		case n < 7:
			f = d.fieldFault(site.Inventory)
		case n < 9:
			f = workload.Fault{Kind: oneOf(d, KillField, SecondCopy), Server: d.IntN(site.Processes)}
		case n < 10:
			f = suspension
		default:
			f = d.serverFault(site.Servers+site.Spares, fragile)
		}
		f.At = time.Duration(d.Int64N(int64(healed)))
		f.For = min(healed-f.At, oneOf(d, d.between(10*time.Millisecond, time.Second), d.between(time.Second/2, 12*time.Second)))
		faults = append(faults, f)
	}
	return append(faults, d.changes(site, healed)...)
}

// changes adds each spare, and may then remove a server for it.
func (d dice) changes(site *Site, healed time.Duration) (faults []workload.Fault) {
	at, leaving := time.Duration(0), d.Perm(site.Servers)
	next := func(kind workload.Kind, server int) {
		at += time.Duration(d.Int64N(int64(healed-at) / 2))
		faults = append(faults, workload.Fault{At: at, Kind: kind, Server: server})
	}
	for i := range site.Spares {
		if next(Add, site.Servers+1+i); i < len(leaving) && d.IntN(3) > 0 {
			next(Remove, 1+leaving[i])
		}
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
			f.Sensors = append(f.Sensors, oneOf(d, v.List()...).ID)
		} else {
			f.Stations = append(f.Stations, oneOf(d, v.Stations...).Name)
		}
	}
	return f
}

func (d dice) serverFault(servers int, fragile []int) workload.Fault {
	f := workload.Fault{
		Kind: oneOf(d, workload.Kill, workload.Kill, workload.Pause, workload.Pause, workload.Isolate, Partition, Partition, OneWay, OneWay,
			workload.Wipe, workload.Rewind, workload.Blackout, Reconnect, Reload, SlowBuild, WallStep, workload.Drain),
		Server: oneOf(d, workload.Leader, workload.RaftLeader, 1+d.IntN(servers), 1+d.IntN(servers)),
	}
	if lossy := f.Kind == workload.Wipe || f.Kind == workload.Rewind; len(fragile) == 0 && (lossy || f.Kind == OneWay) {
		f.Kind = workload.Kill
	} else if lossy {
		f.Server = 1 + oneOf(d, fragile...)
	}
	return f
}

// restarts draws a restart or a new inventory every second or so. Among the other faults they are too rare for many to overlap.
func (d dice) restarts(servers int, healed time.Duration) (faults []workload.Fault) {
	for at := time.Second; at < healed; at += d.between(time.Second/4, 3*time.Second) {
		f := workload.Fault{At: at, Kind: oneOf(d, workload.Drain, workload.Kill, Reload), Server: 1 + d.IntN(servers)}
		f.For = min(healed-at, d.between(10*time.Millisecond, 2*time.Second))
		faults = append(faults, f)
	}
	return faults
}

// standstills draws a stop of one field machine every second or so.
func (d dice) standstills(site *Site, healed time.Duration) (faults []workload.Fault) {
	machine := d.IntN(site.Processes)
	for at := time.Second; at < healed-time.Second/4; at += d.between(time.Second/2, 2*time.Second) {
		faults = append(faults, workload.Fault{At: at, For: d.between(5*time.Millisecond, time.Second/4), Kind: SuspendField, Server: machine})
	}
	return faults
}
