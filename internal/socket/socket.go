// Package socket is what Bracket's kinds of TCP connection have in common.
package socket

import (
	"net"
	"strings"
)

// IsLoopback reports whether a host name or address can only mean this machine.
func IsLoopback(host string) bool {
	return strings.EqualFold(host, "localhost") || net.ParseIP(host).IsLoopback()
}
