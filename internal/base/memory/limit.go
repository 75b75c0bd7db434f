package memory

import (
	"math"
	"os"
	"runtime/debug"
)

// Limit is the most that this process can have, or zero if that is not known. GOMEMLIMIT overrides it.
func Limit() uint64 {
	if os.Getenv("GOMEMLIMIT") != "" {
		return uint64(debug.SetMemoryLimit(-1))
	}
	return systemLimit()
}

// CollectNearLimit has garbage collected sooner than usual where it would otherwise fill the memory.
func CollectNearLimit() {
	if limit := systemLimit(); limit > 0 && os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(int64(min(limit-limit/8, math.MaxInt64)))
	}
}
