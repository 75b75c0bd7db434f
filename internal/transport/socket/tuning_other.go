//go:build !linux

package socket

import (
	"syscall"
	"time"
)

// Control needs a Linux socket option.
func (Resend) Control(_, _ string, _ syscall.RawConn) error { return nil }

// CanResendSoon needs a Linux socket option.
func CanResendSoon() bool { return false }

// OpenFileLimit is taken to be ample.
func OpenFileLimit() int { return 1 << 20 }

func reserveDescriptors(syscall.RawConn) error { return nil }

// GiveUpWhenUnheard needs a Linux socket option. Elsewhere write timeouts and TCP keep-alive end a dead link.
func GiveUpWhenUnheard(syscall.RawConn, time.Duration) error { return nil }

// Delays needs a Linux socket option.
func Delays(syscall.RawConn) (sinceData, roundTrip time.Duration) { return 0, 0 }

// Received needs a Linux socket option. Elsewhere only the servers notice that a terse link has failed.
func Received(syscall.RawConn, time.Duration) (received bool, trip time.Duration) { return true, 0 }

// AcknowledgeNow needs a Linux socket option.
func AcknowledgeNow(syscall.RawConn) {}
