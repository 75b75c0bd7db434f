//go:build !linux

package peer

import "syscall"

// limitRetransmission is nil because only Linux has the socket option.
var limitRetransmission func(network, address string, raw syscall.RawConn) error
