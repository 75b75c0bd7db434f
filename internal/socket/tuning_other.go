//go:build !linux

package socket

import "syscall"

// Control needs a Linux socket option.
func (Resend) Control(_, _ string, _ syscall.RawConn) error { return nil }

func reserveDescriptors(syscall.RawConn) error { return nil }
