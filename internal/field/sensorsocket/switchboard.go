package sensorsocket

import (
	"crypto/rand"
	"io"
	"net"
	"net/netip"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/pion/dtls/v3/pkg/protocol"
	"github.com/pion/dtls/v3/pkg/protocol/handshake"
	"github.com/pion/dtls/v3/pkg/protocol/recordlayer"
	"github.com/pion/transport/v5/deadline"
)

const (
	// idBytes makes a clash of connection ids among 100,000 devices unlikely. One costs a handshake.
	idBytes = 6
	// At most lineQueue datagrams wait for one connection.
	lineQueue = 64
)

// switchboard shares a port among DTLS connections.
//
// A device that has restarted may come from the address of its old connection. As RFC 6347 asks in section 4.2.8,
// its hello begins another, and the old one goes on until that handshake has succeeded. A handshake that it left unfinished ends at once.
type switchboard struct {
	port  *port
	mutex sync.Mutex
	byID  map[[idBytes]byte]*line
	// An address has at most one line whose handshake is under way, and one that is settled.
	greeting, settled map[netip.AddrPort]*line
}

func newSwitchboard(p *port) *switchboard {
	return &switchboard{port: p, byID: map[[idBytes]byte]*line{}, greeting: map[netip.AddrPort]*line{}, settled: map[netip.AddrPort]*line{}}
}

// take gives a datagram to its lines, and returns the one that it begins, or nil. It drops one that has no records, which would end a connection.
func (b *switchboard) take(from route, data []byte) (begun *line) {
	records, err := recordlayer.ContentAwareUnpackDatagram(data, idBytes)
	last := recordlayer.Header{ConnectionID: make([]byte, idBytes)}
	if err != nil || len(records) == 0 || last.Unmarshal(records[len(records)-1]) != nil {
		return nil
	}
	in := &packet{route: from, data: slices.Clone(data)}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	switch {
	case last.ContentType == protocol.ContentTypeConnectionID:
		b.byID[[idBytes]byte(last.ConnectionID)].put(in)
		return nil
	case last.Epoch > 0 || last.ContentType != protocol.ContentTypeAlert && !isHello(records[0]):
		b.settled[from.remote].put(in)
	case isHello(records[0]) && !b.greeting[from.remote].mayOwn(records[0]):
		if old := b.greeting[from.remote]; old != nil {
			old.hangUp()
		}
		begun = &line{board: b, origin: from, random: randomOf(records[0]), inbox: make(chan *packet, lineQueue), closed: make(chan struct{}), readBy: deadline.New()}
		_, _ = rand.Read(begun.id[:]) // It never fails.
		b.greeting[from.remote], b.byID[begun.id] = begun, begun
	}
	b.greeting[from.remote].put(in)
	return begun
}

func isHello(record []byte) bool {
	const at = recordlayer.FixedHeaderSize
	return len(record) > at && protocol.ContentType(record[0]) == protocol.ContentTypeHandshake && handshake.Type(record[at]) == handshake.TypeClientHello
}

// randomOf is the same in each hello of one handshake. It is empty for a fragment that lacks it.
func randomOf(hello []byte) string {
	const versionBytes = 2
	const at = recordlayer.FixedHeaderSize + handshake.HeaderLength + versionBytes
	var header handshake.Header
	if len(hello) < at+handshake.RandomLength || header.Unmarshal(hello[recordlayer.FixedHeaderSize:]) != nil || header.FragmentOffset != 0 {
		return ""
	}
	return string(hello[at : at+handshake.RandomLength])
}

// line is the net.PacketConn of one connection.
type line struct {
	board   *switchboard
	id      [idBytes]byte
	origin  route
	random  string
	inbox   chan *packet
	readBy  *deadline.Deadline
	closed  chan struct{}
	closing sync.Once
}

// mayOwn is false for a nil line.
func (l *line) mayOwn(hello []byte) bool {
	random := randomOf(hello)
	return l != nil && (random == "" || random == l.random)
}

func (l *line) hangUp() { l.closing.Do(func() { close(l.closed) }) }

// put does nothing for a nil line.
func (l *line) put(in *packet) {
	if l != nil && len(l.inbox) < cap(l.inbox) {
		l.inbox <- in
	}
}

// settle says that the handshake has succeeded.
func (l *line) settle() {
	b := l.board
	b.mutex.Lock()
	defer b.mutex.Unlock()
	remove(b.greeting, l.origin.remote, l)
	b.settled[l.origin.remote] = l
}

func remove[K comparable](lines map[K]*line, key K, l *line) {
	if lines[key] == l {
		delete(lines, key)
	}
}

func (l *line) Close() error {
	b := l.board
	b.mutex.Lock()
	defer b.mutex.Unlock()
	remove(b.byID, l.id, l)
	remove(b.greeting, l.origin.remote, l)
	remove(b.settled, l.origin.remote, l)
	l.hangUp()
	return nil
}

func (l *line) ReadFrom(data []byte) (int, net.Addr, error) {
	select {
	case in := <-l.inbox:
		return copy(data, in.data), in.route, nil
	case <-l.closed:
		return 0, nil, io.EOF
	case <-l.readBy.Done():
		return 0, nil, os.ErrDeadlineExceeded
	}
}

func (l *line) WriteTo(data []byte, to net.Addr) (int, error) {
	l.board.port.send(to.(route), data)
	return len(data), nil
}

func (l *line) SetReadDeadline(t time.Time) error {
	l.readBy.Set(t)
	return nil
}

func (l *line) SetDeadline(t time.Time) error  { return l.SetReadDeadline(t) }
func (*line) SetWriteDeadline(time.Time) error { return nil }
func (l *line) LocalAddr() net.Addr            { return l.board.port.conn.LocalAddr() }
