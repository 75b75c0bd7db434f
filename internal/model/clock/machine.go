package clock

import (
	"hash/fnv"
	"os"
)

// Machine is the same for all processes of one running kernel, whose clocks stand still together. It is zero if the system does not tell.
func Machine() uint64 {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return 0
	}
	hash := fnv.New64a()
	hash.Write(id)
	return hash.Sum64()
}
