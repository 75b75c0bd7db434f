//go:build !linux

package clock

import "time"

// suspendedSinceBoot needs Linux, which is what sites run.
func suspendedSinceBoot() time.Duration { return 0 }
