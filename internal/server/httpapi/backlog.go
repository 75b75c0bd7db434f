package httpapi

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/tagged"
)

const chunkBytes, backlogChunks = 16 << 10, 64

// backlog is the lines of a stream that have been read and not yet taken up.
// Left in the socket, they would wait where nobody can see for how long.
type backlog struct {
	chunks chan chunk
	filled chan struct{}
	// err is set before chunks is closed, if the client broke the format.
	err error
}

// chunk is the whole lines of one read.
type chunk struct {
	lines []byte
	// While the backlog is full, lines may have been in the socket ever since it filled.
	read, waitingSince clock.Time
	age                time.Duration
}

func newBacklog() *backlog {
	return &backlog{chunks: make(chan chunk, backlogChunks), filled: make(chan struct{}, 1)}
}

func (b *backlog) filling() bool { return len(b.chunks) >= backlogChunks/4 }

// whenFilling is ready once a chunk that is read from now on leaves it filling.
func (b *backlog) whenFilling() <-chan struct{} {
	select {
	case <-b.filled:
	default:
	}
	return b.filled
}

func (b *backlog) add(c chunk) {
	if b.chunks <- c; b.filling() {
		select {
		case b.filled <- struct{}{}:
		default:
		}
	}
}

// fill returns when the body ends, or fails.
func (b *backlog) fill(body io.Reader, conn *connection) {
	defer close(b.chunks)
	reads := bufio.NewScanner(body)
	reads.Buffer(make([]byte, chunkBytes), maxBodyBytes+tagged.MaxFraming)
	reads.Split(wholeLines)
	var c chunk
	for full := false; reads.Scan(); b.add(c) {
		c.lines, c.read = bytes.Clone(reads.Bytes()), clock.Now()
		c.age = conn.age(c.read)
		conn.requests.Add(1)
		if !full {
			c.waitingSince = c.read
		}
		full = len(b.chunks) >= backlogChunks/2
	}
	if errors.Is(reads.Err(), bufio.ErrTooLong) {
		b.err = fmt.Errorf("a line's request is larger than %d bytes", maxBodyBytes)
	}
}

func wholeLines(data []byte, atEOF bool) (int, []byte, error) {
	end := bytes.LastIndexByte(data, '\n') + 1
	if atEOF {
		end = len(data)
	}
	if end == 0 {
		return 0, nil, nil
	}
	return end, data[:end], nil
}

// patientReader gives each read the idle timeout, until it is stopped.
type patientReader struct {
	body           io.Reader
	control        *http.ResponseController
	stopped, ended atomic.Bool
}

func (r *patientReader) Read(p []byte) (int, error) {
	_ = r.control.SetReadDeadline(time.Now().Add(idleTimeout)) // Read reports a closed connection.
	if r.stopped.Load() {
		return 0, io.EOF
	}
	n, err := r.body.Read(p)
	if errors.Is(err, io.EOF) {
		r.ended.Store(true)
		_ = r.control.SetReadDeadline(time.Time{})
	}
	return n, err
}

// stop also ends a read that is waiting. Once the body has ended, that is net/http's own, which would take a timeout for a lost client.
func (r *patientReader) stop() {
	if r.stopped.Store(true); !r.ended.Load() {
		_ = r.control.SetReadDeadline(time.Now())
	}
}
