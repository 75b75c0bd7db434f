// Package peer carries messages between the servers of one cluster.
//
// Each named stream has a connection of its own to each peer, so a large message on one stream
// never delays another. Delivery is best effort: a message arrives in order or not at all.
package peer

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"

	"halden.example/bracket/internal/socket"
	"halden.example/bracket/internal/wire"
)

// Config describes one server's place in the mesh.
type Config struct {
	Self   int
	Listen string
	Peers  map[int]string // addresses by server number; may include Self
	Centre string         // where this server stands; may be empty

	// ServerTLS and ClientTLS are both nil for plain TCP. ServerTLS must admit only servers.
	ServerTLS *tls.Config
	ClientTLS func() *tls.Config
	// Watch, if set, runs for the life of each TLS connection, and may close it: on revocation, say.
	Watch func(context.Context, *tls.Conn)

	Log *slog.Logger
}

// Mesh is one server's end of its links to all the others.
type Mesh struct {
	// Level refuses new connections with the servers that cannot work at it.
	Level wire.InForce

	config   Config
	listener net.Listener
	dialer   *socket.Dialer
	process  uint64
	isolated atomic.Bool
	arriving atomic.Int32
	centres  sync.Map        // server number to name
	ctx      context.Context // ends with Close, and closes every connection
	cancel   context.CancelFunc
	running  sync.WaitGroup

	mu        sync.Mutex
	addresses map[int]*addresses
	contacts  map[int]*contact
	streams   map[string]*Stream
}

// Listen opens the mesh's port. Peers are dialled when there is something to send them.
func Listen(c Config) (*Mesh, error) {
	ctx, cancel := context.WithCancel(context.Background())
	listener, err := socket.Listen(ctx, c.Listen, socket.ResendSoon)
	if err != nil {
		cancel()
		return nil, fmt.Errorf("listen for peers: %w", err)
	}
	if c.ServerTLS != nil {
		listener = tls.NewListener(listener, c.ServerTLS)
	}
	c.Log = cmp.Or(c.Log, slog.Default())
	m := &Mesh{
		config: c, listener: listener, dialer: newDialer(), process: rand.Uint64() | 1, ctx: ctx, cancel: cancel,
		addresses: map[int]*addresses{}, contacts: map[int]*contact{}, streams: map[string]*Stream{},
	}
	m.centres.Store(c.Self, c.Centre)
	for server, address := range c.Peers {
		m.SetAddresses(server, address)
	}
	m.running.Go(m.accept)
	return m, nil
}

// Addr returns the address that the mesh listens on.
func (m *Mesh) Addr() string { return m.listener.Addr().String() }

// Centre is where a server stands, as it said when it last called. It is empty if that is not known.
func (m *Mesh) Centre(server int) string {
	if name, told := m.centres.Load(server); told {
		return name.(string)
	}
	return ""
}

// Isolate silently drops every message to and from this server while on, as a cut cable would.
func (m *Mesh) Isolate(on bool) { m.isolated.Store(on) }

// Close ends every connection, and returns once no receiver is running.
func (m *Mesh) Close() {
	m.mu.Lock()
	m.cancel()
	m.mu.Unlock()
	_ = m.listener.Close()
	m.running.Wait()
}

// start runs f on a goroutine that Close waits for, unless the mesh is already closed.
func (m *Mesh) start(f func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.ctx.Err() == nil {
		m.running.Go(f)
	}
}
