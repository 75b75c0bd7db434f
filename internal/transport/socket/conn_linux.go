package socket

import (
	"io"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mostPerCall bounds how long a call keeps its goroutine from being preempted.
const mostPerCall = 256 << 10

func (c *Conn) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	} else if c.hurry.on {
		return c.readNow(p)
	}
	return c.read(p)
}

func (c *Conn) read(p []byte) (n int, err error) {
	var errno unix.Errno
	err = c.Raw.Read(func(fd uintptr) bool {
		n, errno = transfer(unix.SYS_READ, fd, p)
		return errno != unix.EAGAIN
	})
	if err = c.failure("read", errno, err); err == nil && n == 0 {
		return 0, io.EOF
	}
	return n, err
}

func (c *Conn) Write(p []byte) (int, error) {
	if c.hurry.on {
		return c.writeNow(p)
	}
	return c.write(p)
}

func (c *Conn) write(p []byte) (written int, err error) {
	var errno unix.Errno
	err = c.Raw.Write(func(fd uintptr) bool {
		for errno = 0; errno == 0 && written < len(p); {
			var n int
			n, errno = transfer(unix.SYS_WRITE, fd, p[written:])
			written += n
		}
		return errno != unix.EAGAIN
	})
	return written, c.failure("write", errno, err)
}

func transfer(call, fd uintptr, p []byte) (int, unix.Errno) {
	for {
		n, _, errno := unix.RawSyscall(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(min(len(p), mostPerCall)))
		if errno == 0 {
			return int(n), 0
		}
		if errno != unix.EINTR {
			return 0, errno
		}
	}
}

// failure is the error that package net would have given. waiting is why the wait for the socket ended, if it did.
func (c *Conn) failure(op string, errno unix.Errno, waiting error) error {
	if failed, ok := waiting.(*net.OpError); ok { //nolint:errorlint // It is never wrapped.
		failed.Op = op
	}
	if waiting != nil || errno == 0 {
		return waiting
	}
	return &net.OpError{Op: op, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: os.NewSyscallError(op, errno)}
}
