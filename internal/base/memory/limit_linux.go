package memory

import (
	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// containerLimit fails where there is none.
var containerLimit = memlimit.FromCgroup

// systemLimit is the least that the machine, the container and ulimit allow.
func systemLimit() uint64 {
	var machine unix.Sysinfo_t
	if unix.Sysinfo(&machine) != nil {
		return 0
	}
	size := uint64(machine.Totalram) * uint64(machine.Unit) //nolint:unconvert // The types differ between architectures.
	if limit, err := containerLimit(); err == nil {
		size = min(size, limit)
	}
	if data := new(unix.Rlimit); unix.Getrlimit(unix.RLIMIT_DATA, data) == nil {
		size = min(size, data.Cur)
	}
	return size
}
