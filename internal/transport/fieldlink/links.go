package fieldlink

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/transport/socket"
)

const (
	// A server that stays away is tried less often, since thousands of processes may be at it.
	redialAfter, slowestRedial = 100 * time.Millisecond, 400 * time.Millisecond
	dialTimeout                = 2 * time.Second
	// complainEvery keeps a server that stays away from filling the log.
	complainEvery = time.Minute
)

// Incoming is a message, and the index of the server that sent it. Down is nil if that link has closed.
type Incoming struct {
	Server int
	Down   *wire.Down
	// Handshake is how long that took, with a connection's first message.
	Handshake time.Duration
	// Clock is the server's wall clock, as it gave it then.
	Clock clock.Told
}

// Links is a field process's end: one connection to each server.
type Links struct {
	streams   []atomic.Pointer[stream]
	tlsConfig func() *tls.Config
	writers   writers
	inbox     chan Incoming
	bytes     atomic.Uint64
	// openedAt is the clock.Time of the latest connection.
	openedAt atomic.Int64

	// showing is held while kept changes or is sent. That is nil if the process keeps no witness.
	showing sync.Mutex
	kept    *Witness
	save    func(*Witness)
	// The same goes for share, which is nil unless the process follows that.
	share     *Share
	saveShare func(*Share)
	// And for holder, which is nil unless the process polls devices.
	holder *custody.Holder
}

// Dial keeps a connection to each address until ctx ends. With a nil tlsConfig the links are plain TCP.
// A configuration's VerifyConnection is asked again every second, so that a revoked server loses its live links.
func Dial(ctx context.Context, addrs []string, tlsConfig func() *tls.Config) *Links {
	return DialAsWitness(ctx, addrs, tlsConfig, nil, nil)
}

// DialAsWitness is Dial for a process that has kept a witness, perhaps an empty one. keep is given each later one, and must not block.
func DialAsWitness(ctx context.Context, addrs []string, tlsConfig func() *tls.Config, kept *Witness, keep func(*Witness)) *Links {
	l := &Links{
		kept:      kept,
		save:      keep,
		streams:   make([]atomic.Pointer[stream], len(addrs)),
		tlsConfig: tlsConfig,
		writers:   writers{most: len(addrs)},
		inbox:     make(chan Incoming, queueLength),
	}
	for server, addr := range addrs {
		go l.keep(ctx, server, addr)
	}
	return l
}

// Send never blocks. The message is lost if the link is down or full. The caller must not change it afterwards.
func (l *Links) Send(server int, up *wire.Up) {
	s := l.streams[server].Load()
	// TCP is still trying to deliver the last ping, so another would only lengthen the queue of a thin link.
	if s != nil && (!up.Ping || s.notePing(ping{up.Partition, up.Move})) {
		s.send(func(c *wire.Connection, to []byte) []byte { return c.Up.AppendUp(to, up) })
	}
}

// Redial closes a link, which is then made anew.
func (l *Links) Redial(server int) {
	if s := l.streams[server].Load(); s != nil {
		s.fail(errors.New("the server has stopped answering, or cannot serve"))
	}
}

// Received reports whether the server's machine has taken what was sent so long ago, and the link's usual round trip.
func (l *Links) Received(server int, ago time.Duration) (received bool, trip time.Duration) {
	if s := l.streams[server].Load(); s != nil {
		return socket.Received(s.raw, ago)
	}
	return false, 0
}

// Inbox delivers what the servers send. It is never closed.
func (l *Links) Inbox() <-chan Incoming { return l.inbox }

// WholeSince is since when there has been a link to every server, or else Never.
func (l *Links) WholeSince() clock.Time {
	for server := range l.streams {
		if l.streams[server].Load() == nil {
			return clock.Never
		}
	}
	return clock.Time(l.openedAt.Load())
}

// Bytes counts what the sockets have carried in both directions, TLS included.
func (l *Links) Bytes() uint64 { return l.bytes.Load() }

func (l *Links) keep(ctx context.Context, server int, addr string) {
	// Servers and stations often start together, so the first seconds of failure are not news.
	quietUntil := time.Now().Add(3 * time.Second)
	dialer := &socket.Dialer{Dialer: net.Dialer{Timeout: dialTimeout, Control: socket.ResendInCrowds.Control}, AskAllAfter: socket.AskAllSparingly}
	for gap := redialAfter; ; gap = min(gap+gap/4, slowestRedial) {
		began := time.Now()
		err := l.connect(ctx, dialer, server, addr)
		if time.Since(began) > 2*dialTimeout {
			gap = redialAfter
		}
		if !clock.Sleep(ctx, gap/2+rand.N(gap)) {
			return
		}
		if time.Now().After(quietUntil) {
			slog.Warn("no link to server, retrying", "address", addr, "cause", err)
			quietUntil = time.Now().Add(complainEvery)
		}
	}
}

// connect returns when the connection has failed.
func (l *Links) connect(ctx context.Context, dialer *socket.Dialer, server int, addr string) error {
	dialled := clock.Now()
	tcp, err := socket.Dial(ctx, dialer, addr)
	if err != nil {
		return err
	}
	// One name may stand for all the servers, and one that takes connections may yet be of no use.
	dialer.Shuffle = true
	defer func() { _ = tcp.Close() }()
	conn, stillTrusted := l.secure(countingConn{tcp, &l.bytes}, addr)
	began := time.Now()
	theirs, err := greet(ctx, conn, preambleAt(wire.Supported()))
	if err != nil {
		return err
	}
	handshake, told := time.Since(began), theirs.told(dialled)
	if err := giveUpWhenUnheard(tcp); err != nil {
		return err
	}
	s := newStream(ctx, conn, &l.writers)
	s.raw, s.levels = rawOf(tcp), theirs.Levels
	go func() {
		for clock.Sleep(s.ctx, recheckEvery) {
			if err := stillTrusted(); err != nil {
				s.fail(err)
			}
		}
	}()
	l.openedAt.Store(int64(clock.Now()))
	l.open(server, s)
	deliver := func(down *wire.Down) error {
		select {
		case l.inbox <- Incoming{server, down, handshake, told}:
			handshake, told = 0, clock.Told{}
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	known := notices{
		witnessNotice: witnessReader(func(w *Witness) error { l.takeWitness(server, w); return nil }),
		shareNotice:   shareReader(maxMessage, l.takeShare),
		custodyNotice: l.takeGrants,
	}
	err = s.run(known.before(func(data []byte) error {
		down, err := s.codecs.Down.ReadDown(data)
		if err != nil {
			return err
		}
		s.forgetPings()
		return deliver(down)
	}))
	l.streams[server].Store(nil)
	return errors.Join(err, deliver(nil))
}

func (l *Links) secure(tcp net.Conn, addr string) (conn net.Conn, stillTrusted func() error) {
	if l.tlsConfig == nil {
		return tcp, func() error { return nil }
	}
	config := l.tlsConfig()
	secured := socket.Secure(tcp, config, addr)
	return secured, func() error {
		if config.VerifyConnection == nil {
			return nil
		}
		return config.VerifyConnection(secured.ConnectionState())
	}
}

type countingConn struct {
	net.Conn
	bytes *atomic.Uint64
}

func (c countingConn) Read(p []byte) (int, error)  { return c.count(c.Conn.Read(p)) }
func (c countingConn) Write(p []byte) (int, error) { return c.count(c.Conn.Write(p)) }

func (c countingConn) count(n int, err error) (int, error) {
	c.bytes.Add(uint64(max(n, 0)))
	return n, err
}
