// Package fieldlink carries wire.Up and wire.Down between field processes and servers, over TCP or mutual TLS.
//
// Each side first sends the preamble: "BRKF" and one byte of version. Every message after it is a
// big-endian 32-bit length and that many bytes of MessagePack. Messages may be lost, but never reordered.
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
	"net"
	"time"

	"github.com/tinylib/msgp/msgp"

	"halden.example/bracket/internal/socket"
)

const (
	magic   = "BRKF"
	version = 1

	// maxMessage leaves room for the snapshots or rosters of several hundred thousand sensors.
	maxMessage = 64 << 20
	// keptBuffer is the largest buffer that a stream holds on to between messages.
	keptBuffer  = 256 << 10
	queueLength = 1024

	greetTimeout = 5 * time.Second
	writeTimeout = 10 * time.Second
	unheardLimit = 4 * time.Second
	recheckEvery = time.Second
)

// errMalformed marks the failures that are the other side's mistake and not the network's.
var errMalformed = errors.New("malformed field message")

// stream is one connection, seen from either end.
type stream struct {
	conn  net.Conn
	queue chan msgp.Marshaler
}

func giveUpWhenUnheard(conn net.Conn) error {
	raw, err := conn.(*net.TCPConn).SyscallConn()
	if err != nil {
		return err
	}
	return socket.GiveUpWhenUnheard(raw, unheardLimit)
}

// greet exchanges preambles. On a TLS connection it also completes the handshake.
func greet(ctx context.Context, conn net.Conn) (*stream, error) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := conn.SetDeadline(time.Now().Add(greetTimeout)); err != nil {
		return nil, err
	}
	if _, err := conn.Write(append([]byte(magic), version)); err != nil {
		return nil, err
	}
	var theirs [len(magic) + 1]byte
	if _, err := io.ReadFull(conn, theirs[:]); err != nil {
		return nil, err
	}
	if string(theirs[:len(magic)]) != magic {
		return nil, errors.New("the other side is not a Bracket field link, or only one side uses TLS")
	}
	if got := theirs[len(magic)]; got != version {
		return nil, fmt.Errorf("the other side speaks field link version %d and this build speaks %d: upgrade the older one", got, version)
	}
	return &stream{conn: conn, queue: make(chan msgp.Marshaler, queueLength)}, conn.SetDeadline(time.Time{})
}

// send never blocks: a message that finds the queue full is lost.
func (s *stream) send(m msgp.Marshaler) {
	select {
	case s.queue <- m:
	default:
	}
}

// run moves messages both ways until one fails, ctx ends or stillTrusted objects, and then closes the connection.
// receive must not keep its argument.
func (s *stream) run(ctx context.Context, receive func([]byte) error, stillTrusted func() error) error {
	ctx, fail := context.WithCancelCause(ctx)
	context.AfterFunc(ctx, func() { _ = s.conn.Close() })
	go func() { fail(s.write(ctx, stillTrusted)) }()
	fail(s.read(receive))
	return context.Cause(ctx)
}

func (s *stream) read(receive func([]byte) error) error {
	in := bufio.NewReaderSize(s.conn, 16<<10)
	var header [4]byte
	var body bytes.Buffer
	for {
		if _, err := io.ReadFull(in, header[:]); err != nil {
			return err
		}
		size := binary.BigEndian.Uint32(header[:])
		if size > maxMessage {
			return fmt.Errorf("%w: %d bytes, and the limit is %d", errMalformed, size, maxMessage)
		}
		// The buffer grows only as bytes arrive, so a false length reserves nothing.
		if _, err := io.CopyN(&body, in, int64(size)); err != nil {
			return err
		}
		if err := receive(body.Bytes()); err != nil {
			return err
		}
		body.Reset()
		if body.Cap() > keptBuffer {
			body = bytes.Buffer{}
		}
	}
}

func (s *stream) write(ctx context.Context, stillTrusted func() error) error {
	recheck := time.NewTicker(recheckEvery)
	defer recheck.Stop()
	var batch []byte
	for {
		var err error
		select {
		case <-ctx.Done():
			return nil
		case <-recheck.C:
			err = stillTrusted()
		case m := <-s.queue:
			if batch, err = appendMessage(batch, m); err == nil && (len(s.queue) == 0 || len(batch) > keptBuffer/2) {
				batch, err = s.flush(batch)
			}
		}
		if err != nil {
			return err
		}
	}
}

// flush writes the batch, and returns an empty one.
func (s *stream) flush(batch []byte) ([]byte, error) {
	if err := s.conn.SetWriteDeadline(time.Now().Add(writeTimeout)); err != nil {
		return nil, err
	}
	if _, err := s.conn.Write(batch); err != nil || cap(batch) > keptBuffer {
		return nil, err
	}
	return batch[:0], nil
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
