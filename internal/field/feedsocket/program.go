package feedsocket

import (
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
)

// lastWords is how long a program that has ended its input has to read its errors.
const lastWords = time.Second

// program is one connection.
type program struct {
	id   uint64
	conn *net.UnixConn
	wake chan struct{}

	mutex sync.Mutex
	queue []byte
	// writing is the bytes that have left the queue, and have yet to be written.
	writing int
	closing bool
}

type pipe interface {
	io.Reader
	syscall.Conn
	SetReadDeadline(t time.Time) error
}

// read tells of all that a program writes. It reads the clock before each look at the pipe and after each read,
// so a pause at any point can only make a value seem older.
func read(from pipe, tell func(feed.EventKind, clock.Time, []byte)) {
	buffer, open := make([]byte, chunkBytes), true
	readSome := func() int {
		_ = from.SetReadDeadline(time.Now().Add(feed.LookEvery))
		n, err := from.Read(buffer)
		if open = err == nil || errors.Is(err, os.ErrDeadlineExceeded); n > 0 {
			tell(feed.Wrote, clock.Now(), slices.Clone(buffer[:n]))
		}
		return n
	}
	for open {
		at := clock.Now()
		held, err := waitingBytes(from)
		for left := held; left > 0 && open; {
			left -= readSome()
		}
		switch {
		case err != nil || !open:
			open = false
		case hasEnded(from):
			readSome() // The end completes a last line that has no newline, so no sample may be taken before it.
		case held > 0:
			tell(feed.Drained, at, nil)
		default:
			tell(feed.Empty, at, nil)
			readSome()
		}
	}
	tell(feed.Closed, clock.Now(), nil)
}

// hasEnded reports whether a read would return at once, and with nothing.
func hasEnded(from pipe) bool {
	if !awaitInput(from, 0) {
		return false
	}
	held, _ := waitingBytes(from)
	return held == 0
}

// write ends at a failure, and leaves the connection to read. What the program wrote before it left still counts.
func (p *program) write(ctx context.Context) {
	for closing := false; !closing; {
		select {
		case <-ctx.Done():
			return
		case <-p.wake:
		}
		var lines []byte
		p.mutex.Lock()
		lines, p.queue, p.writing, closing = p.queue, nil, len(p.queue), p.closing
		p.mutex.Unlock()
		if _, err := p.conn.Write(lines); err != nil {
			return
		}
		p.mutex.Lock()
		p.writing = 0
		p.mutex.Unlock()
	}
}

func (p *program) wakeWriter() {
	select {
	case p.wake <- struct{}{}:
	default:
	}
}
