//go:build unix

package sensorsocket

import "syscall"

func lengthenQueue(_, _ string, socket syscall.RawConn) error {
	return socket.Control(func(fd uintptr) {
		_ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, systemQueueBytes)
	})
}
