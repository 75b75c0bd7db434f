package muster

import (
	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"halden.example/bracket/internal/lab/hostlog"
)

// readCPU counts only the cores that this host may use, so that hosts which share a machine can be told apart.
func readCPU() (cpu hostlog.CPU, err error) {
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		return cpu, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return cpu, err
	}
	stat, err := proc.Stat()
	for core, s := range stat.CPU {
		if own.IsSet(int(core)) {
			cpu.Add(hostlog.CPU{
				hostlog.Computing: s.User + s.Nice, hostlog.Sending: s.System + s.IRQ + s.SoftIRQ,
				hostlog.OnDisk: s.Iowait, hostlog.Stolen: s.Steal, hostlog.Idle: s.Idle,
			}, 1)
		}
	}
	return cpu, err
}
