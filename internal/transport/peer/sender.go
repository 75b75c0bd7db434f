package peer

import (
	"bufio"
	"cmp"
	"context"
	"io"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/internal/model/wire"
)

const (
	queueMessages     = 8192
	queueBytes        = 64 << 20
	redialDelay       = 20 * time.Millisecond
	complaintInterval = 30 * time.Second
	// A write costs both servers far more than a message does. So after writeBurst of them, messages gather for writeGap.
	writeGap, writeBurst = time.Millisecond, 4
)

// sender owns one stream's connection to one peer.
type sender struct {
	stream *Stream
	to     int
	queue  chan []byte
	queued atomic.Int64 // bytes
	dialed chan dialed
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
	d := s.connect()
	conn, err := d.conn, d.err
	var process uint64
	if err == nil {
		context.AfterFunc(ctx, func() { _ = conn.Close() })
		process, err = mesh.greet(conn, s.to, s.stream.name)
	}
	mesh.tried(s.to, d.address, err)
	if err != nil {
		return err
	}
	defer s.connected(process, hangUp)()
	mesh.watch(ctx, conn)
	mesh.start(func() {
		s.logComplaints(conn)
		hangUp()
	})
	return s.write(ctx, conn, msg)
}

// write sends msg and all that follow it.
func (s *sender) write(ctx context.Context, conn io.Writer, msg []byte) error {
	w, writes := bufio.NewWriterSize(conn, bufferBytes), rate.NewLimiter(rate.Every(writeGap), writeBurst)
	for more := true; more; msg, more = s.next(ctx) {
		time.Sleep(writes.Reserve().Delay())
		err := writeMessage(w, wire.SitePartition, msg)
		for err == nil && len(s.queue) > 0 {
			if msg, more = s.next(ctx); more {
				err = writeMessage(w, wire.SitePartition, msg)
			}
		}
		if err = cmp.Or(err, w.Flush()); err != nil {
			return err
		}
	}
	return nil
}

// logComplaints returns when the peer has gone.
func (s *sender) logComplaints(conn net.Conn) {
	for {
		complaint, err := readFrame(conn, maxGreeting)
		if err != nil {
			return
		}
		s.stream.mesh.config.Log.Warn("a peer refused a message", "peer", s.to, "stream", s.stream.name, "cause", string(complaint))
	}
}

// greet returns the process that has accepted.
func (m *Mesh) greet(conn net.Conn, to int, stream string) (process uint64, err error) {
	_ = conn.SetDeadline(time.Now().Add(greetingTimeout))
	self := m.config.Self
	g := greeting{From: self, To: to, Stream: stream, Process: m.process, Address: m.config.Peers[self], Levels: m.Level.Levels(), Centre: m.config.Centre, HTTP: m.config.HTTP}
	if err := writeGreeting(conn, g); err != nil {
		return 0, err
	}
	accepted, err := readAcceptance(conn)
	if err != nil {
		return 0, err
	}
	return accepted.Process, conn.SetDeadline(time.Time{})
}
