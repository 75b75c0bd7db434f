//go:build !unix

package sensorsocket

import "syscall"

func lengthenQueue(_, _ string, _ syscall.RawConn) error { return nil }
