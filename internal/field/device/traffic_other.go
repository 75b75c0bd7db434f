//go:build !linux

package device

import "net"

// carried needs Linux, so elsewhere the bytes of OPC UA go uncounted.
func carried(*net.TCPConn) int64 { return 0 }
