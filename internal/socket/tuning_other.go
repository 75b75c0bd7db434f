//go:build !linux

package socket

import "syscall"

// ResendSoon needs a Linux socket option.
func ResendSoon(_, _ string, _ syscall.RawConn) error { return nil }

func reserveDescriptors(syscall.RawConn) error { return nil }
