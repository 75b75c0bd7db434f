package socket

import "syscall"

// ErrWouldWait is from a read that is in a hurry. TLS takes it as it does a timeout, and can read on afterwards.
const ErrWouldWait = syscall.EAGAIN

// hurry is the state of a connection that a Poller watches. It lies beneath any TLS, which cannot resume a write.
type hurry struct {
	on bool
	// drained says that the last read took all that had come, so that another would be wasted.
	drained bool
	unsent  []byte

	// These are the arguments and results of attempt, which is made once so that no call allocates.
	attempt func(fd uintptr)
	call    uintptr
	data    []byte
	moved   int
	errno   syscall.Errno
}

// Hurry has reads give ErrWouldWait once they have taken all that has come by now, and writes keep what the socket has no room for.
// Until Relax, only one goroutine at a time may read or write.
func (c *Conn) Hurry() { c.hurry.on, c.hurry.drained = true, false }

// Unsent reports whether a write has kept anything.
func (c *Conn) Unsent() bool { return c.hurry.unsent != nil }

// Relax ends Hurry, and waits until it has written what was kept.
func (c *Conn) Relax() (err error) {
	unsent := c.hurry.unsent
	if c.hurry.on, c.hurry.unsent = false, nil; unsent != nil {
		_, err = c.Write(unsent)
	}
	return err
}
