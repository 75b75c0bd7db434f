//go:build !linux

package fieldlink

import "net"

// giveUpWhenUnheard needs a Linux socket option. Elsewhere the write timeout and TCP keep-alive end a dead link.
func giveUpWhenUnheard(net.Conn) error { return nil }
