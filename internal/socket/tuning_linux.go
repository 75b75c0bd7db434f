package socket

import (
	"errors"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Control is for dialers and listeners. On a slow or jittery link TCP still waits as long as its measurements say.
func (r Resend) Control(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(fd uintptr) {
		// Linux before 6.15 refuses, and the connection works as it would have.
		_ = r.set(int(fd))
	})
}

// CanResendSoon reports whether this kernel takes ResendSoon, which also makes a socket acknowledge that soon.
func CanResendSoon() bool {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd) //nolint:errcheck // Nothing was sent.
	return ResendSoon.set(fd) == nil
}

func (r Resend) set(fd int) error {
	return unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, int(time.Duration(r).Microseconds()))
}

// GiveUpWhenUnheard has the kernel drop a connection whose data goes unacknowledged for that long. Otherwise TCP
// backs off through a partition, and the link stays mute for up to as long again after it heals.
func GiveUpWhenUnheard(raw syscall.RawConn, limit time.Duration) error {
	var refused error
	err := raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(limit.Milliseconds()))
	})
	return errors.Join(err, refused)
}

// Delays returns how long ago data last came on a connection, and the connection's least round trip. Both err low.
func Delays(raw syscall.RawConn) (sinceData, roundTrip time.Duration) {
	const tick = 4 * time.Millisecond  // The kernel counts the first in ticks.
	_ = raw.Control(func(fd uintptr) { // Either call fails only on a closed connection.
		var info unix.TCPInfo
		size := uint32(unix.SizeofTCPInfo)
		// It is a raw call for the reason that Conn gives.
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		if errno == 0 && info.Min_rtt <= info.Rtt {
			sinceData = max(0, time.Duration(info.Last_data_recv)*time.Millisecond-tick)
			roundTrip = time.Duration(info.Min_rtt) * time.Microsecond
		}
	})
	return sinceData, roundTrip
}
