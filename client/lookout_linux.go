package client

import (
	"errors"
	"syscall"
	"time"
)

// sleepInKernel needs none of Go's timers.
var sleepInKernel = func(d time.Duration) {
	left := syscall.NsecToTimespec(int64(d))
	for interrupted := true; interrupted; {
		interrupted = errors.Is(syscall.Nanosleep(&left, &left), syscall.EINTR)
	}
}
