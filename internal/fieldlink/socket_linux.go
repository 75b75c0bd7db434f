package fieldlink

import (
	"errors"
	"net"

	"golang.org/x/sys/unix"
)

const unheardLimitMs = 4000

// giveUpWhenUnheard has the kernel drop a connection whose data goes unacknowledged. Otherwise TCP backs off
// through a partition, and the link stays mute for up to as long again after it heals.
func giveUpWhenUnheard(socket net.Conn) error {
	raw, err := socket.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	var refused error
	err = raw.Control(func(fd uintptr) {
		refused = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, unheardLimitMs)
	})
	return errors.Join(err, refused)
}
