package peer

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// limitRetransmission ends a connection whose data goes unacknowledged for a second and a half.
// Left alone, TCP backs off during a partition and stays silent long after it has healed.
func limitRetransmission(_, _ string, raw syscall.RawConn) error {
	const milliseconds = 1500
	var optionErr error
	err := raw.Control(func(fd uintptr) {
		optionErr = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, milliseconds)
	})
	return errors.Join(err, optionErr)
}
