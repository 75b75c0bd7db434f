package socket

import (
	"io"

	"golang.org/x/sys/unix"
)

func (c *Conn) transferNow(op string, call uintptr, p []byte) (int, error) {
	h := &c.hurry
	if h.attempt == nil {
		h.attempt = func(fd uintptr) { h.moved, h.errno = transfer(h.call, fd, h.data) }
	}
	h.call, h.data, h.moved, h.errno = call, p, 0, 0
	err := c.Raw.Control(h.attempt)
	if h.data = nil; h.errno == unix.EAGAIN {
		return 0, ErrWouldWait
	}
	return h.moved, c.failure(op, h.errno, err)
}

func (c *Conn) readNow(p []byte) (int, error) {
	if c.hurry.drained {
		return 0, ErrWouldWait
	}
	n, err := c.transferNow("read", unix.SYS_READ, p)
	if n == 0 && err == nil {
		return 0, io.EOF
	}
	c.hurry.drained = n < min(len(p), mostPerCall)
	return n, err
}

func (c *Conn) writeNow(p []byte) (int, error) {
	rest := p
	if !c.Unsent() && len(p) > 0 {
		n, err := c.transferNow("write", unix.SYS_WRITE, p)
		if err != nil && err != ErrWouldWait { //nolint:errorlint // It is never wrapped.
			return n, err
		}
		rest = p[n:]
	}
	c.hurry.unsent = append(c.hurry.unsent, rest...)
	return len(p), nil
}
