package peer

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"halden.example/bracket/internal/model/wire"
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
	g, err := m.admit(conn)
	if err != nil {
		_ = writeFrame(conn, []byte(err.Error())) // The caller logs it.
		return
	}
	if writeAcceptance(conn, acceptance{Process: m.process, Levels: m.Level.Levels()}) != nil || g.Stream == "" {
		return
	}
	_ = conn.SetDeadline(time.Time{})
	m.watch(ctx, conn)
	r := bufio.NewReaderSize(polling{conn}, bufferBytes)
	stream := m.skipUntilOpen(g.Stream, r, arrived)
	if stream == nil {
		return
	}

	from, contact := caller{g.From, g.Process}, m.contact(g.From)
	m.learnAddress(g.From, g.Address)
	if !contact.isStray(g.Process) {
		m.places.Store(g.From, place{g.Centre, g.HTTP})
	}
	stream.attach(from, conn)
	defer stream.detach(from, contact, conn)
	complain := rate.Sometimes{Interval: complaintInterval}
	for {
		partition, msg, err := readMessage(r)
		if err != nil {
			return
		}
		switch arrived(); {
		case m.isolated.Load():
		case partition != wire.SitePartition: // The connection stays, since it carries the site's messages too.
			complain.Do(func() { m.refusePartition(conn, g, partition) })
		case contact.isStray(g.Process):
			m.lookFor(g.From, contact)
			stream.receiveStray(g.From, msg)
		default:
			stream.receive(g.From, msg)
		}
	}
}

// skipUntilOpen drops the messages of a stream that is not open, and returns nil if the connection ends first.
// The stream may be a later release's. If that were refused, its server would dial without end, and doubt this one's address.
func (m *Mesh) skipUntilOpen(name string, r *bufio.Reader, skipped func()) *Stream {
	for m.opened(name) == nil {
		if _, err := r.Peek(1); err == nil && m.opened(name) != nil {
			break
		}
		if _, _, err := readMessage(r); err != nil {
			return nil
		}
		skipped()
	}
	return m.opened(name)
}

func (m *Mesh) opened(name string) *Stream {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.streams[name]
}

func (m *Mesh) refusePartition(conn net.Conn, g greeting, partition uint64) {
	cause := fmt.Sprintf("it is for partition %d, and server %d knows only partition %d", partition, m.config.Self, wire.SitePartition)
	m.config.Log.Warn("refused a peer's message", "peer", g.From, "stream", g.Stream, "cause", cause)
	_ = writeFrame(conn, []byte(cause)) // The next read finds out if the caller has gone.
}

// Arriving reports whether somebody has connected, and has yet to send a first message.
func (m *Mesh) Arriving() bool { return m.arriving.Load() > 0 }

func (m *Mesh) admit(r io.Reader) (greeting, error) {
	g, err := readGreeting(r)
	switch {
	case err != nil:
		return g, err
	case !g.Levels.Overlaps(m.Level.Levels()):
		return g, fmt.Errorf("the caller works at %v and the listener at %v: upgrade the older server", g.Levels, m.Level.Levels())
	case g.To != m.config.Self:
		return g, fmt.Errorf("this address belongs to server %d, not server %d", m.config.Self, g.To)
	}
	m.Level.Meet(g.Levels)
	return g, nil
}

func (m *Mesh) watch(ctx context.Context, conn net.Conn) {
	if secure, ok := conn.(*tls.Conn); ok && m.config.Watch != nil {
		m.start(func() { m.config.Watch(ctx, secure) })
	}
}
