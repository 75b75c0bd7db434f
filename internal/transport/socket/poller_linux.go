package socket

import (
	"errors"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// pollable is a descriptor that a goroutine can wait for in Go's own poller.
type pollable struct {
	fd   int
	file *os.File
	raw  syscall.RawConn
}

func newPollable(fd int, err error) (pollable, error) {
	if err != nil {
		return pollable{}, err
	}
	err = unix.SetNonblock(fd, true)
	p := pollable{fd: fd, file: os.NewFile(uintptr(fd), "poller")}
	p.raw, _ = p.file.SyscallConn() // It fails only for a nil file.
	// Only a file that Go's poller has taken can have a deadline.
	if err = errors.Join(err, p.file.SetReadDeadline(time.Time{})); err != nil {
		p.Close()
	}
	return p, err
}

// Close frees the descriptor.
func (p *pollable) Close() { _ = p.file.Close() }

// Poller tells one goroutine which of many connections have something new to read. Only Interrupt may be called by others.
type Poller struct {
	pollable
	events [MostEvents]unix.EpollEvent
	found  int
	look   func(uintptr) bool
}

// NewPoller returns one that watches nothing.
func NewPoller() (*Poller, error) {
	file, err := newPollable(unix.EpollCreate1(unix.EPOLL_CLOEXEC))
	p := &Poller{pollable: file}
	p.look = func(uintptr) bool {
		// It is a raw call for the reason that Conn gives. It cannot be interrupted, since it does not wait.
		n, _, _ := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), MostEvents, 0, 0, 0)
		p.found = max(0, int(n))
		return p.found > 0
	}
	return p, err
}

// Watch lasts until Forget, or until the connection is closed, which gives no event.
func (p *Poller) Watch(c *Conn, key int32) error {
	return p.control(c, unix.EPOLL_CTL_ADD, &unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: key})
}

// Forget ends Watch.
func (p *Poller) Forget(c *Conn) { _ = p.control(c, unix.EPOLL_CTL_DEL, nil) } // It fails only on a closed connection.

func (p *Poller) control(c *Conn, op int, event *unix.EpollEvent) (err error) {
	closed := c.Raw.Control(func(fd uintptr) { err = unix.EpollCtl(p.fd, op, int(fd), event) })
	return errors.Join(closed, err)
}

// Limit comes before each Wait, and before any Interrupt that is to end it.
func (p *Poller) Limit(until time.Time) { _ = p.file.SetReadDeadline(until) } // It fails only once it is closed.

// Interrupt ends a Wait. It makes no system call, and the goroutine that waits is the next to run.
func (p *Poller) Interrupt() { p.Limit(time.Unix(1, 0)) }

// Wait is Poll, but waits for an event. When cores are short, its limit ends it sooner than Go would notice one.
func (p *Poller) Wait(events []Event) []Event {
	if p.raw.Read(p.look) != nil {
		return p.Poll(events)
	}
	return p.appendFound(events)
}

// Poll appends up to MostEvents.
func (p *Poller) Poll(events []Event) []Event {
	p.look(0)
	return p.appendFound(events)
}

func (p *Poller) appendFound(events []Event) []Event {
	for _, e := range p.events[:p.found] {
		events = append(events, Event{Key: e.Fd, HungUp: e.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0})
	}
	return events
}

// Lap lets a goroutine go to the back of the queue for Go's poller. runtime.Gosched is not enough to give way to sockets,
// since Go looks at those only when it has nothing else to run, or else at 128 of them in each 10 ms.
type Lap struct{ pollable }

// NewLap returns one for a single goroutine at a time.
func NewLap() (*Lap, error) {
	file, err := newPollable(unix.Eventfd(0, unix.EFD_CLOEXEC))
	return &Lap{file}, err
}

// Run returns once Go has seen every socket that is ready by now, or when the time is up.
func (l *Lap) Run(longest time.Duration) {
	_ = l.file.SetReadDeadline(time.Now().Add(longest)) // It fails only once it is closed.
	begun, one := false, uint64(1)
	_ = l.raw.Read(func(fd uintptr) (over bool) {
		if over, begun = begun, true; !over { // Each write is an event, so the count need never be read.
			transfer(unix.SYS_WRITE, fd, (*[8]byte)(unsafe.Pointer(&one))[:])
		}
		return over
	})
}
