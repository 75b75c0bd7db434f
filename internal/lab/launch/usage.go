package launch

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what one process has used, as the kernel counts it.
type Usage struct {
	// CPU covers all the server's lives.
	CPU           time.Duration
	ResidentBytes int
}

// Usage reads each server's. A server that is down has no memory.
func (s *System) Usage() []Usage {
	all := make([]Usage, len(s.servers))
	for i, v := range s.servers {
		all[i] = v.usage()
	}
	return all
}

func (v *server) usage() Usage {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	var u Usage
	if v.process != nil {
		u = usageOf(v.process.cmd.Process.Pid)
	}
	u.CPU += v.pastCPU
	return u
}

// LabUsage reads that of the simulated field with its devices, and then of this program.
func (s *System) LabUsage() []Usage {
	field := usageOf(s.field.cmd.Process.Pid)
	for _, p := range s.devices {
		u := usageOf(p.cmd.Process.Pid)
		field.CPU, field.ResidentBytes = field.CPU+u.CPU, field.ResidentBytes+u.ResidentBytes
	}
	return []Usage{field, usageOf(os.Getpid())}
}

func usageOf(pid int) (u Usage) {
	if proc, err := procfs.NewProc(pid); err == nil {
		if stat, err := proc.Stat(); err == nil {
			u.CPU = time.Duration(stat.CPUTime() * float64(time.Second))
			u.ResidentBytes = stat.ResidentMemory()
		}
	}
	return u
}
