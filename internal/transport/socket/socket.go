// Package socket is what Bracket's kinds of TCP connection have in common.
package socket

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
	"time"
)

// Resend is the least time that TCP waits to resend a packet. Its own 200 ms is a whole deadline.
type Resend time.Duration

const (
	// ResendSoon is the shortest that a kernel with 250 ticks a second accepts.
	ResendSoon = Resend(8 * time.Millisecond)
	// ResendToAnyone outlasts the 40 ms for which an ordinary caller's TCP may hold an acknowledgement back.
	ResendToAnyone = Resend(50 * time.Millisecond)
	// ResendInCrowds is for links that come in thousands. If they all resent at every brief delay, they would make it last.
	ResendInCrowds = Resend(50 * time.Millisecond)
)

// KernelTick is the usual unit in which the kernel counts how long ago something happened.
const KernelTick = 4 * time.Millisecond

// Listen opens a TCP port that is ready for a burst of connections. Each is a *Conn.
func Listen(ctx context.Context, address string, resend Resend) (net.Listener, error) {
	config := net.ListenConfig{Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(reserveDescriptors(raw), resend.Control(network, address, raw))
	}}
	config.SetMultipathTCP(false) // Go's default for listeners, and such a socket refuses the option.
	tcp, err := config.Listen(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return listener{tcp}, nil
}

// IsLoopback reports whether a host name or address can only mean this machine.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
