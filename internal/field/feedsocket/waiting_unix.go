//go:build unix

package feedsocket

import (
	"cmp"
	"net"
	"time"

	"golang.org/x/sys/unix"
)

var errUnsupported error

func waitingBytes(conn *net.UnixConn) (n int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) { n, err = unix.IoctlGetInt(int(fd), askWaitingBytes) })
	return n, cmp.Or(closed, err)
}

// awaitCaller reports false only if no connection was waiting to be accepted, and none came for that long.
func awaitCaller(listener *net.UnixListener, wait time.Duration) (mayWait bool) {
	mayWait = true
	if raw, err := listener.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(wait.Milliseconds()))
			mayWait = n > 0 || err != nil
		})
	}
	return mayWait
}
