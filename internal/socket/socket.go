// Package socket is what Bracket's kinds of TCP connection have in common.
package socket

import (
	"context"
	"errors"
	"net"
	"strings"
	"syscall"
)

// Listen opens a TCP port that is ready for a burst of connections, which resend soon.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(reserveDescriptors(raw), ResendSoon(network, address, raw))
	}}
	config.SetMultipathTCP(false) // Go's default for listeners, and such a socket refuses the option.
	return config.Listen(ctx, "tcp", address)
}

// IsLoopback reports whether a host name or address can only mean this machine.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
