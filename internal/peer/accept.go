package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	greetingTimeout = 2 * longestTrip // TLS takes one round trip, and the greeting another.
	bufferBytes     = 64 << 10
)

func (m *Mesh) accept() {
	for m.ctx.Err() == nil {
		conn, err := m.listener.Accept()
		if err != nil {
			time.Sleep(redialDelay) // Closed, or out of descriptors for now.
			continue
		}
		m.start(func() { m.serve(conn) })
	}
}

func (m *Mesh) serve(conn net.Conn) {
	ctx, hangUp := context.WithCancel(m.ctx)
	defer hangUp()
	context.AfterFunc(ctx, func() { _ = conn.Close() })

	_ = conn.SetDeadline(time.Now().Add(greetingTimeout))
	from, stream, err := m.admit(conn)
	if err != nil {
		_ = writeFrame(conn, []byte(err.Error())) // The caller logs it.
		return
	}
	if writeFrame(conn, nil) != nil {
		return
	}
	_ = conn.SetDeadline(time.Time{})

	stream.attach(from, conn)
	defer stream.detach(from, conn)
	m.watch(ctx, conn)
	for r := bufio.NewReaderSize(polling{conn}, bufferBytes); ; {
		msg, err := readFrame(r, MaxMessage)
		if err != nil {
			return
		}
		if !m.isolated.Load() {
			stream.receive(from, msg)
		}
	}
}

func (m *Mesh) admit(r io.Reader) (from int, _ *Stream, _ error) {
	g, err := readGreeting(r)
	if err != nil {
		return 0, nil, err
	}
	if g.To != m.config.Self {
		return 0, nil, fmt.Errorf("this address belongs to server %d, not server %d", m.config.Self, g.To)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	stream := m.streams[g.Stream]
	if stream == nil {
		return 0, nil, fmt.Errorf("stream %q is not open yet", g.Stream)
	}
	return g.From, stream, nil
}

func (m *Mesh) watch(ctx context.Context, conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok && m.config.Watch != nil {
		m.start(func() { m.config.Watch(ctx, secure) })
	}
}
