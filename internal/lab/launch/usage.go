package launch

import (
	"time"

	"github.com/prometheus/procfs"
)

// Usage is what one server has used, as the kernel counts it.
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
	u := Usage{CPU: v.pastCPU}
	if v.process == nil {
		return u
	}
	if proc, err := procfs.NewProc(v.process.cmd.Process.Pid); err == nil {
		if stat, err := proc.Stat(); err == nil {
			u.CPU += time.Duration(stat.CPUTime() * float64(time.Second))
			u.ResidentBytes = stat.ResidentMemory()
		}
	}
	return u
}
