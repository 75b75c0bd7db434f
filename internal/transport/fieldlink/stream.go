package fieldlink

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"syscall"
	"time"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/transport/socket"
)

const (
	// maxMessage leaves room for the snapshots or sensor lists of several hundred thousand sensors.
	maxMessage = 64 << 20
	// keptBuffer is the largest buffer that is used again. A stream holds only its readAhead between messages.
	keptBuffer, readAhead = 256 << 10, 1 << 10
	queueLength           = 1024

	writeTimeout = 10 * time.Second
	unheardLimit = 4 * time.Second
	// The kernel checks an idle link within keepAliveSpread of keepAliveAfter. Some networks forget a path in 25 s.
	keepAliveAfter, keepAliveSpread = 18 * time.Second, 6 * time.Second
	recheckEvery                    = time.Second
)

// message appends itself, in the form that the connection gives it.
type message func(c *wire.Connection, to []byte) []byte

var buffers = sync.Pool{New: func() any { return new(bytes.Buffer) }}

func recycle(b *bytes.Buffer) {
	b.Reset()
	if b.Cap() <= keptBuffer {
		buffers.Put(b)
	}
}

// stream is one connection, seen from either end.
type stream struct {
	conn    net.Conn
	raw     syscall.RawConn
	writers *writers
	// levels is the server's, at a field process's end.
	levels wire.Levels
	// fail closes the connection, and run returns the first cause.
	fail func(error)
	ctx  context.Context
	// One of the codecs belongs to run, and the other to the one writer that has the stream.
	codecs *wire.Connection
	// These belong to the writer. sentSigner is that of the last witness.
	sentSigner []byte
	deadline   time.Time

	mu    sync.Mutex
	queue []message
	// pings is those that were sent since the last message came.
	pings []ping
	// scheduled is set from the first message queued until a writer finds no more.
	scheduled bool
}

type ping struct{ partition, move uint64 }

// notePing reports whether it says anything that those under way do not.
func (s *stream) notePing(p ping) (isNew bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if slices.Contains(s.pings, p) {
		return false
	}
	s.pings = append(slices.DeleteFunc(s.pings, func(old ping) bool { return old.partition == p.partition }), p)
	return true
}

func (s *stream) forgetPings() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.pings = s.pings[:0]
}

func newStream(ctx context.Context, conn net.Conn, w *writers) *stream {
	s := &stream{conn: conn, writers: w, codecs: wire.NewConnection()}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	context.AfterFunc(s.ctx, func() { _ = conn.Close() })
	return s
}

func rawOf(conn net.Conn) syscall.RawConn { return conn.(*socket.Conn).Raw }

func giveUpWhenUnheard(conn net.Conn) error {
	// One lost check now ends a link. Links that opened together must not all be checked together, and overflow a queue.
	tcp := conn.(*socket.Conn)
	if err := tcp.SetKeepAlivePeriod(keepAliveAfter + rand.N(keepAliveSpread)); err != nil {
		return err
	}
	return socket.GiveUpWhenUnheard(tcp.Raw, unheardLimit)
}

// send never blocks: a message that finds the queue full is lost.
func (s *stream) send(m message) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) < queueLength {
		s.queue = append(s.queue, m)
	}
	if !s.scheduled {
		s.scheduled = true
		s.writers.schedule(s)
	}
}

// run takes messages until the stream fails. receive must not keep its argument.
func (s *stream) run(receive func([]byte) error) error {
	for in := bufio.NewReaderSize(s.conn, readAhead); ; {
		if err := readMessage(in, receive); err != nil {
			s.fail(err)
			return context.Cause(s.ctx)
		}
	}
}

func readMessage(in *bufio.Reader, receive func([]byte) error) error {
	size, err := binary.ReadUvarint(in)
	if err != nil {
		return err
	}
	if size > maxMessage {
		return fmt.Errorf("%w: %d bytes, and the limit is %d", wire.ErrMalformed, size, maxMessage)
	}
	if int(size) <= in.Buffered() {
		body, _ := in.Peek(int(size)) // Neither can fail for what is buffered.
		defer in.Discard(len(body))   //nolint:errcheck // As above.
		return receive(body)
	}
	body := buffers.Get().(*bytes.Buffer)
	defer recycle(body)
	// The buffer grows only as bytes arrive, so a false length reserves nothing.
	if _, err := io.CopyN(body, in, int64(size)); err != nil {
		return err
	}
	return receive(body.Bytes())
}

// flush writes what is queued, and goes to the back of the line if more comes meanwhile.
func (s *stream) flush() {
	s.mu.Lock()
	messages := s.queue
	s.queue = nil
	s.mu.Unlock()
	if err := s.write(messages); err != nil {
		s.fail(err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.scheduled = len(s.queue) > 0; s.scheduled {
		s.writers.schedule(s)
	}
}

func (s *stream) write(messages []message) error {
	batch := buffers.Get().(*bytes.Buffer)
	defer recycle(batch)
	for i, m := range messages {
		batch.Write(m(s.codecs, batch.AvailableBuffer()))
		if batch.Len() < keptBuffer/4 && i < len(messages)-1 {
			continue
		}
		if err := s.putOffDeadline(); err != nil {
			return err
		}
		if _, err := batch.WriteTo(s.conn); err != nil {
			return err
		}
	}
	return nil
}

// putOffDeadline leaves a write at least writeTimeout. Most find that it has, and need not move a timer.
func (s *stream) putOffDeadline() error {
	if time.Until(s.deadline) >= writeTimeout {
		return nil
	}
	s.deadline = time.Now().Add(writeTimeout + time.Second)
	return s.conn.SetWriteDeadline(s.deadline)
}
