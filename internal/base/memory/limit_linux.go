package memory

import (
	"math"
	"os"
	"path/filepath"
	"strconv"
	"strings"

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
	return min(size, softLimit("/proc/self"))
}

// softLimit is the least memory.high of a process's control group and those above it. The kernel stalls a process that is beyond it.
func softLimit(process string) uint64 {
	read := func(path ...string) string {
		text, _ := os.ReadFile(filepath.Join(path...)) // One that is missing sets no limit.
		return string(text)
	}
	least := uint64(math.MaxUint64)
	_, group, _ := strings.Cut("\n"+read(process, "cgroup"), "\n0::")
	group, _, _ = strings.Cut(group, "\n")
	for mount := range strings.Lines(read(process, "mountinfo")) {
		const root, mountPoint = 3, 4
		fields := strings.Fields(mount)
		if !strings.Contains(mount, " - cgroup2 ") || len(fields) <= mountPoint {
			continue
		}
		dir, _ := filepath.Rel(fields[root], group) // It is then empty, and not local.
		for above := true; above && filepath.IsLocal(dir); above, dir = dir != ".", filepath.Dir(dir) {
			if high, err := strconv.ParseUint(strings.TrimSpace(read(fields[mountPoint], dir, "memory.high")), 10, 64); err == nil {
				least = min(least, high)
			}
		}
	}
	return least
}
