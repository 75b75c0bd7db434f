package shortcut

import (
	"bufio"
	"errors"
	"net"
	"slices"
	"time"
)

// returned is a connection that has gone back to net/http, with the bytes that had been read from it.
type returned struct {
	*origin
	unread []byte
}

func (c *returned) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// CloseWrite lets net/http's last response arrive before the reset that an unread body causes.
func (c *returned) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

// unread is all that has been taken from a hijacked connection's socket, and not served.
func unread(in *bufio.Reader, hijacked net.Conn) []byte {
	buffered, _ := in.Peek(in.Buffered()) // That reads nothing.
	if back, ok := hijacked.(*returned); ok {
		return slices.Concat(buffered, back.unread)
	}
	return slices.Clone(buffered)
}

// giveBack reports false if the server has stopped.
func (s *Server) giveBack(o *origin, unread []byte) bool {
	_ = o.SetDeadline(time.Time{}) // The next read reports a closed connection.
	one := &oneConn{next: &returned{o, unread}, address: o.LocalAddr()}
	_ = s.Server.Serve(one) // It returns once the listener is empty, and the connection has a goroutine.
	return one.next == nil
}

// oneConn is a listener with a single connection.
type oneConn struct {
	next    net.Conn
	address net.Addr
}

func (l *oneConn) Accept() (c net.Conn, _ error) {
	if c, l.next = l.next, nil; c == nil {
		return nil, net.ErrClosed
	}
	return c, nil
}

func (l *oneConn) Addr() net.Addr { return l.address }
func (l *oneConn) Close() error   { return nil }
