//go:build !linux

package socket

import (
	"syscall"
	"time"
)

// GiveUpWhenUnheard needs a Linux socket option. Elsewhere write timeouts and TCP keep-alive end a dead link.
func GiveUpWhenUnheard(syscall.RawConn, time.Duration) error { return nil }
