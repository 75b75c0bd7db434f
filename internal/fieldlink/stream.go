// Package fieldlink carries wire.Up and wire.Down between field processes and servers, over TCP or mutual TLS.
//
// The caller sends the preamble, "BRKF" and one byte of version, and the server answers with one. Every message
// after that is a big-endian 32-bit length and that many bytes of MessagePack. Messages may be lost, but never reordered.
// There are no keep-alive messages, because every exchange on a station's link has a cost.
package fieldlink

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/tinylib/msgp/msgp"

	"halden.example/bracket/internal/socket"
)

const (

	// maxMessage leaves room for the snapshots or rosters of several hundred thousand sensors.
	maxMessage = 64 << 20
	// keptBuffer is the largest buffer that is used again. A stream holds only its readAhead between messages.
	keptBuffer, readAhead = 256 << 10, 1 << 10
	queueLength           = 1024

	writeTimeout = 10 * time.Second
	unheardLimit = 4 * time.Second
	// The kernel checks an idle link after between once and twice keepAliveAfter.
	keepAliveAfter = 15 * time.Second
	recheckEvery   = time.Second
)

// errMalformed marks the failures that are the other side's mistake and not the network's.
var errMalformed = errors.New("malformed field message")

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
	writers *writers
	// fail closes the connection, and run returns the first cause.
	fail func(error)
	ctx  context.Context

	mu    sync.Mutex
	queue []msgp.Marshaler
	// scheduled is set from the first message queued until a writer finds no more.
	scheduled bool
}

func newStream(ctx context.Context, conn net.Conn, w *writers) *stream {
	s := &stream{conn: conn, writers: w}
	s.ctx, s.fail = context.WithCancelCause(ctx)
	context.AfterFunc(s.ctx, func() { _ = conn.Close() })
	return s
}

func giveUpWhenUnheard(conn net.Conn) error {
	// One lost check now ends a link. Links that opened together must not all be checked together, and overflow a queue.
	if err := conn.(*net.TCPConn).SetKeepAlivePeriod(keepAliveAfter + rand.N(keepAliveAfter)); err != nil {
		return err
	}
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	return socket.GiveUpWhenUnheard(raw, unheardLimit)
}

// send never blocks: a message that finds the queue full is lost.
func (s *stream) send(m msgp.Marshaler) {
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

func readMessage(in io.Reader, receive func([]byte) error) error {
	var header [4]byte
	if _, err := io.ReadFull(in, header[:]); err != nil {
		return err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > maxMessage {
		return fmt.Errorf("%w: %d bytes, and the limit is %d", errMalformed, size, maxMessage)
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

func (s *stream) write(messages []msgp.Marshaler) error {
	batch := buffers.Get().(*bytes.Buffer)
	defer recycle(batch)
	for i, m := range messages {
		encoded, err := appendMessage(batch.AvailableBuffer(), m)
		if err != nil {
			return err
		}
		batch.Write(encoded)
		if batch.Len() < keptBuffer/4 && i < len(messages)-1 {
			continue
		}
		if err := s.conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
			return err
		}
		if _, err := batch.WriteTo(s.conn); err != nil {
			return err
		}
	}
	return nil
}

func appendMessage(batch []byte, m msgp.Marshaler) ([]byte, error) {
	start := len(batch)
	batch, err := m.MarshalMsg(append(batch, 0, 0, 0, 0))
	if err != nil {
		return nil, err
	}
	size := len(batch) - start - 4
	if size < 0 || size > maxMessage {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", errMalformed, size, maxMessage)
	}
	binary.BigEndian.PutUint32(batch[start:], uint32(size))
	return batch, nil
}

func decode(data []byte, into msgp.Unmarshaler) error {
	rest, err := into.UnmarshalMsg(data)
	if err != nil {
		return fmt.Errorf("%w: %w", errMalformed, err)
	}
	if len(rest) > 0 {
		return fmt.Errorf("%w: %d bytes after its end", errMalformed, len(rest))
	}
	return nil
}
