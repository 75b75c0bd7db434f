//go:build !linux

package client

import "time"

// sleepInKernel needs Linux, which is what sites run.
var sleepInKernel func(time.Duration)
