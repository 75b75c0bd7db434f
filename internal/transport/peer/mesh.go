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

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/transport/socket"
)

// Config describes one server's place in the mesh.
type Config struct {
	Self   int
	Listen string
	Peers  map[int]string // addresses by server number; may include Self
	Centre string         // where this server stands; may be empty
	HTTP   string         // where it serves clients; may be empty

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
	places   sync.Map        // server number to place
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
	m.places.Store(c.Self, place{c.Centre, c.HTTP})
	for server, address := range c.Peers {
		m.SetAddresses(server, address)
	}
	m.running.Go(m.accept)
	return m, nil
}

// Addr returns the address that the mesh listens on.
func (m *Mesh) Addr() string { return m.listener.Addr().String() }

// place is what a server said of itself when it last called. What is not known is empty.
type place struct{ centre, http string }

func (m *Mesh) placeOf(server int) place {
	told, _ := m.places.Load(server)
	p, _ := told.(place)
	return p
}

// Centre is where a server stands, or empty.
func (m *Mesh) Centre(server int) string { return m.placeOf(server).centre }

// HTTP is where a server serves clients, or empty.
func (m *Mesh) HTTP(server int) string { return m.placeOf(server).http }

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
