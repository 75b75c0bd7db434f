package socket

import (
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// leastResendWait is the shortest that a kernel with 250 ticks a second accepts.
const leastResendWait = 8 * time.Millisecond

// ResendSoon is a Control for dialers and listeners. It lowers the least time that TCP waits to resend a lost packet
// from 200 ms, which is a whole deadline. On a slow or jittery link TCP still waits as long as its measurements say.
func ResendSoon(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Linux before 6.15 refuses, and the connection works as it would have.
		_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(leastResendWait.Microseconds()))
	})
}
