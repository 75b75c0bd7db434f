package memory

import (
	"context"
	"math"
	"os"
	"runtime/debug"
	"time"
)

// Limit is the most that this process can have, or zero if that is not known. GOMEMLIMIT overrides it.
func Limit() uint64 {
	if os.Getenv("GOMEMLIMIT") != "" {
		return uint64(debug.SetMemoryLimit(-1))
	}
	return systemLimit()
}

// CollectNearLimit has garbage collected sooner than usual where it would otherwise fill the memory. It follows the limit until ctx ends.
func CollectNearLimit(ctx context.Context) {
	if os.Getenv("GOMEMLIMIT") == "" {
		collectNear(systemLimit())
		go followLimit(ctx, systemLimit, 10*time.Second)
	}
}

func followLimit(ctx context.Context, limit func() uint64, every time.Duration) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(every):
			collectNear(limit())
		}
	}
}

func collectNear(limit uint64) {
	if limit > 0 {
		debug.SetMemoryLimit(int64(min(limit-limit/8, math.MaxInt64)))
	}
}
