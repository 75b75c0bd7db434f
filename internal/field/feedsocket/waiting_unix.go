//go:build unix

package feedsocket

import (
	"cmp"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var errUnsupported error

func waitingBytes(conn syscall.Conn) (n int, err error) {
	raw, err := conn.SyscallConn()
	if err != nil {
		return 0, err
	}
	closed := raw.Control(func(fd uintptr) { n, err = unix.IoctlGetInt(int(fd), askWaitingBytes) })
	return n, cmp.Or(closed, err)
}

// awaitInput reports false only if nothing was waiting to be accepted or read, and nothing came for that long.
func awaitInput(socket syscall.Conn, wait time.Duration) (mayWait bool) {
	mayWait = true
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) {
			n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}, int(wait.Milliseconds()))
			mayWait = n > 0 || err != nil
		})
	}
	return mayWait
}
