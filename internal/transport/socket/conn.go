package socket

import (
	"context"
	"crypto/tls"
	"net"
	"syscall"
)

// Conn is a TCP connection whose reads and writes, on Linux, pass by Go's scheduler.
// They never block in the kernel, so it need not know of them. When it is told, it wakes its monitor
// thread, which then polls every 20 µs: that was half of a server's context switches.
type Conn struct {
	*net.TCPConn
	Raw   syscall.RawConn
	hurry hurry
}

func newConn(conn net.Conn) *Conn {
	tcp := conn.(*net.TCPConn)
	raw, _ := tcp.SyscallConn() // It fails only for a nil connection.
	return &Conn{TCPConn: tcp, Raw: raw}
}

// Dial returns a *Conn.
func Dial(ctx context.Context, dialer *Dialer, address string) (net.Conn, error) {
	conn, err := dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	return newConn(conn), nil
}

// Secure is the calling side of TLS. It expects the host that was dialled, unless config names another.
func Secure(conn net.Conn, config *tls.Config, address string) *tls.Conn {
	if config.ServerName == "" {
		config = config.Clone()
		config.ServerName, _, _ = net.SplitHostPort(address) // It has just been dialled, so it splits.
	}
	return tls.Client(conn, config)
}

type listener struct{ net.Listener }

func (l listener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConn(conn), nil
}
