// Package socket is what Bracket's kinds of TCP connection have in common.
package socket

import (
	"context"
	"net"
	"strings"
)

// Listen opens a TCP port whose connections resend soon.
func Listen(ctx context.Context, address string) (net.Listener, error) {
	config := net.ListenConfig{Control: ResendSoon}
	config.SetMultipathTCP(false) // Go's default for listeners, and such a socket refuses the option.
	return config.Listen(ctx, "tcp", address)
}

// IsLoopback reports whether a host name or address can only mean this machine.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
