package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"sync"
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

	m.arriving.Add(1)
	arrived := sync.OnceFunc(func() { m.arriving.Add(-1) })
	defer arrived()

	_ = conn.SetDeadline(time.Now().Add(greetingTimeout))
	g, stream, err := m.admit(conn)
	if err != nil {
		_ = writeFrame(conn, []byte(err.Error())) // The caller logs it.
		return
	}
	if writeFrame(conn, nil) != nil || binary.Write(conn, binary.BigEndian, m.process) != nil || stream == nil {
		return
	}
	_ = conn.SetDeadline(time.Time{})

	from, contact := caller{g.From, g.Process}, m.contact(g.From)
	m.learnAddress(g.From, g.Address)
	stream.attach(from, conn)
	defer stream.detach(from, contact, conn)
	m.watch(ctx, conn)
	for r := bufio.NewReaderSize(polling{conn}, bufferBytes); ; {
		msg, err := readFrame(r, MaxMessage)
		if err != nil {
			return
		}
		switch arrived(); {
		case m.isolated.Load():
		case contact.isStray(g.Process):
			m.lookFor(g.From, contact)
			stream.receiveStray(g.From, msg)
		default:
			stream.receive(g.From, msg)
		}
	}
}

// Arriving reports whether somebody has connected, and has yet to send a first message.
func (m *Mesh) Arriving() bool { return m.arriving.Load() > 0 }

func (m *Mesh) admit(r io.Reader) (greeting, *Stream, error) {
	g, err := readGreeting(r)
	if err != nil {
		return g, nil, err
	}
	if g.To != m.config.Self {
		return g, nil, fmt.Errorf("this address belongs to server %d, not server %d", m.config.Self, g.To)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	stream := m.streams[g.Stream]
	if stream == nil && g.Stream != "" {
		return g, nil, fmt.Errorf("stream %q is not open yet", g.Stream)
	}
	return g, stream, nil
}

func (m *Mesh) watch(ctx context.Context, conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok && m.config.Watch != nil {
		m.start(func() { m.config.Watch(ctx, secure) })
	}
}
