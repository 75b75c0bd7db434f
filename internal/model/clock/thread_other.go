//go:build !linux

package clock

import "time"

// ThreadTime needs Linux, which is what sites run.
func ThreadTime() (thread int, used time.Duration) { return 0, 0 }

// ProcessTime needs Linux too.
func ProcessTime() time.Duration { return 0 }
