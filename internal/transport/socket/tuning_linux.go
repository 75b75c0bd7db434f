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

func infoOf(raw syscall.RawConn) (info unix.TCPInfo, ok bool) {
	_ = raw.Control(func(fd uintptr) { // Either call fails only on a closed connection.
		size := uint32(unix.SizeofTCPInfo)
		// It is a raw call for the reason that Conn gives.
		_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
		ok = errno == 0
	})
	return info, ok
}

// Delays returns how long ago data last came on a connection, and the connection's least round trip. Both err low.
func Delays(raw syscall.RawConn) (sinceData, roundTrip time.Duration) {
	if info, ok := infoOf(raw); ok && info.Min_rtt <= info.Rtt {
		return max(0, time.Duration(info.Last_data_recv)*time.Millisecond-KernelTick), time.Duration(info.Min_rtt) * time.Microsecond
	}
	return 0, 0
}

// Received reports whether the other machine has acknowledged all that was written, or anything within the given time.
// trip is the connection's smoothed round trip.
func Received(raw syscall.RawConn, within time.Duration) (received bool, trip time.Duration) {
	const coarsestTick = 10 * time.Millisecond
	info, ok := infoOf(raw)
	return ok && (info.Unacked == 0 || time.Duration(info.Last_ack_recv)*time.Millisecond+coarsestTick < within), time.Duration(info.Rtt) * time.Microsecond
}

// AcknowledgeNow has the kernel acknowledge what has been read, where it might have waited for a reply to carry that.
func AcknowledgeNow(raw syscall.RawConn) {
	_ = raw.Control(func(fd uintptr) { // Either call fails only on a closed connection.
		on := int32(1)
		_, _, _ = unix.RawSyscall6(unix.SYS_SETSOCKOPT, fd, unix.IPPROTO_TCP, unix.TCP_QUICKACK, uintptr(unsafe.Pointer(&on)), unsafe.Sizeof(on), 0)
	})
}
