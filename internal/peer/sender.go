package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync/atomic"
	"syscall"
	"time"

	"halden.example/bracket/internal/socket"
)

const (
	queueMessages = 8192
	queueBytes    = 64 << 20
	redialDelay   = 20 * time.Millisecond
	// dialPatience is shorter than the second that the kernel waits to repeat a lost SYN.
	dialPatience = 500 * time.Millisecond
	// longestTrip is the round trip beyond which a link counts as cut.
	longestTrip       = 3 * time.Second
	complaintInterval = 30 * time.Second
)

// sender owns one stream's connection to one peer.
type sender struct {
	stream *Stream
	to     int
	queue  chan []byte
	queued atomic.Int64 // bytes
	dialed chan dialed
}

type dialed struct {
	conn net.Conn
	err  error
}

func (s *sender) enqueue(msg []byte) {
	if s.queued.Load() >= queueBytes {
		return
	}
	select {
	case s.queue <- msg:
		s.queued.Add(int64(len(msg)))
	default:
	}
}

func (s *sender) next(ctx context.Context) ([]byte, bool) {
	select {
	case msg := <-s.queue:
		s.queued.Add(-int64(len(msg)))
		return msg, true
	case <-ctx.Done():
		return nil, false
	}
}

func (s *sender) run() {
	mesh := s.stream.mesh
	var quietUntil time.Time
	for {
		first, ok := s.next(mesh.ctx)
		if !ok {
			return
		}
		err := s.converse(first)
		if err != nil && mesh.ctx.Err() == nil && time.Now().After(quietUntil) {
			mesh.config.Log.Info("cannot reach peer", "peer", s.to, "stream", s.stream.name, "error", err)
			quietUntil = time.Now().Add(complaintInterval)
		}
		for range len(s.queue) { // By the time the peer is back, these would be stale.
			s.next(mesh.ctx)
		}
		time.Sleep(redialDelay)
	}
}

// converse connects, then writes msg and all that follow it until the connection ends.
func (s *sender) converse(msg []byte) error {
	mesh := s.stream.mesh
	ctx, hangUp := context.WithCancel(mesh.ctx)
	defer hangUp()
	conn, err := s.connect()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	w := bufio.NewWriterSize(conn, bufferBytes)
	if err := s.greet(conn, w); err != nil {
		return err
	}
	mesh.watch(ctx, conn)
	mesh.start(func() { // The peer says nothing more, so a read returns only when it has gone.
		_, _ = conn.Read(make([]byte, 1))
		hangUp()
	})
	for more := true; more; msg, more = s.next(ctx) {
		err := writeFrame(w, msg)
		if err == nil && len(s.queue) == 0 {
			err = w.Flush()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// connect dials, and takes the first dial to end, which may be from an earlier call.
// So a slow link connects, and one that was cut is still tried afresh every dialPatience.
func (s *sender) connect() (net.Conn, error) {
	mesh := s.stream.mesh
	mesh.start(func() {
		ctx, cancel := context.WithTimeout(mesh.ctx, 2*longestTrip)
		defer cancel()
		conn, err := mesh.dial(ctx, s.to)
		select {
		case s.dialed <- dialed{conn, err}:
		case <-ctx.Done():
			if err == nil {
				_ = conn.Close()
			}
		}
	})
	select {
	case d := <-s.dialed:
		return d.conn, d.err
	case <-time.After(dialPatience):
		return nil, fmt.Errorf("no answer in %v", dialPatience)
	case <-mesh.ctx.Done():
		return nil, mesh.ctx.Err()
	}
}

func (s *sender) greet(conn net.Conn, w *bufio.Writer) error {
	_ = conn.SetDeadline(time.Now().Add(greetingTimeout))
	if err := writeGreeting(w, greeting{From: s.stream.mesh.config.Self, To: s.to, Stream: s.stream.name}); err != nil {
		return err
	}
	refusal, err := readFrame(conn, maxGreeting)
	if err != nil {
		return fmt.Errorf("no answer to the greeting: %w", err)
	}
	if len(refusal) > 0 {
		return fmt.Errorf("refused: %s", refusal)
	}
	return conn.SetDeadline(time.Time{})
}

func (m *Mesh) dial(ctx context.Context, server int) (net.Conn, error) {
	address := m.address(server)
	if address == "" {
		return nil, errors.New("its address is unknown")
	}
	dialer := &net.Dialer{Control: func(network, address string, raw syscall.RawConn) error {
		return errors.Join(socket.ResendSoon.Control(network, address, raw), socket.GiveUpWhenUnheard(raw, longestTrip))
	}}
	if m.config.ClientTLS == nil {
		return dialer.DialContext(ctx, "tcp", address)
	}
	return (&tls.Dialer{NetDialer: dialer, Config: m.config.ClientTLS()}).DialContext(ctx, "tcp", address)
}
