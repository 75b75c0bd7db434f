package clock

import (
	"hash/fnv"
	"os"
	"strconv"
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

// MachineName is Machine as text. It is empty if the system does not tell.
func MachineName() string {
	if id := Machine(); id != 0 {
		return strconv.FormatUint(id, 16)
	}
	return ""
}
