package httpapi

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/socket"
)

const (
	// maxConnections keeps clients from taking the descriptors and memory that peers and stations need.
	maxConnections = 16_000
	// maxStreams is low because HTTP/2 looks through a connection's streams for each frame that it writes.
	// A client with more queries in flight opens another connection.
	maxStreams = 250
	// idleTimeout closes a connection or a stream that has had no request for this long.
	idleTimeout = 5 * time.Minute
)

// Server returns what serves h to the connections of a listener.
func (h *Handler) Server() *http.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Server{
		Protocols:         &protocols,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreams},
		Handler:           h,
		ConnContext:       h.connections.accept,
		ConnState:         h.connections.changed,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    64 << 10,
		// Failed handshakes are the caller's to see, and would let anyone fill the log.
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
}

// connection is what its requests share.
type connection struct {
	socket net.Conn // under any TLS
	// neededUntil is the clock.Time of its last request, or the last deadline of its queries.
	neededUntil atomic.Int64
	tuned       sync.Once
	raw         syscall.RawConn // nil unless it is TCP
	accepted    clock.Time
	requests    atomic.Int64
	// name is for queries that give none. local is who calls from this address, on a server with no tokens.
	name  string
	local *registry.Token
}

type connectionKey struct{}

func connectionOf(r *http.Request) *connection {
	if c, ok := r.Context().Value(connectionKey{}).(*connection); ok {
		return c
	}
	return &connection{local: local} // The handler is being served by something other than Server.
}

// localAt makes each address an owner of its own, as each token would be.
func localAt(address net.IP) *registry.Token {
	if address.Equal(net.IPv4(127, 0, 0, 1)) {
		return local
	}
	other := *local
	other.Name += "@" + address.String()
	return &other
}

// needed keeps the connection from counting as idle until then. A lost update costs nothing worse than a reconnect.
func (c *connection) needed(until clock.Time) {
	if int64(until) > c.neededUntil.Load() {
		c.neededUntil.Store(int64(until))
	}
}

// took is called for each request.
func (c *connection) took(r *http.Request) {
	c.requests.Add(1)
	c.needed(clock.Now())
	if c.raw != nil && r.Header[api.PromptAcksHeader] != nil {
		c.tuned.Do(func() { _ = socket.ResendSoon.Control("", "", c.raw) }) // It fails only on a closed connection.
	}
}

// connections always has room for a new one: at the limit it closes those that have been idle longest.
// If it stopped accepting instead, whoever leaks connections would hang every other caller, and /healthz.
type connections struct {
	limit int
	mu    sync.Mutex
	open  map[net.Conn]*connection
}

func newConnections() *connections {
	return &connections{limit: min(maxConnections, socket.OpenFileLimit()/2), open: map[net.Conn]*connection{}}
}

func (cs *connections) accept(ctx context.Context, conn net.Conn) context.Context {
	c := &connection{socket: conn, accepted: clock.Now(), local: local}
	if secure, ok := conn.(*tls.Conn); ok {
		c.socket = secure.NetConn() // Closing the TLS would wait for the caller to read.
	}
	if tcp, ok := c.socket.(*socket.Conn); ok {
		c.raw = tcp.Raw
		c.name, c.local = tcp.RemoteAddr().String(), localAt(tcp.RemoteAddr().(*net.TCPAddr).IP)
	}
	c.needed(c.accepted)
	for _, idle := range cs.add(conn, c) {
		_ = idle.Close() // It is as good as closed if that fails.
	}
	return context.WithValue(ctx, connectionKey{}, c)
}

// add returns the sockets to close. They are a hundredth of all, so that the sorting is rare.
func (cs *connections) add(conn net.Conn, c *connection) (idlest []net.Conn) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if len(cs.open) >= cs.limit {
		type use struct {
			conn  net.Conn
			until int64
		}
		uses := make([]use, 0, len(cs.open))
		for conn, c := range cs.open {
			uses = append(uses, use{conn, c.neededUntil.Load()})
		}
		slices.SortFunc(uses, func(a, b use) int { return cmp.Compare(a.until, b.until) })
		for _, u := range uses[:1+len(uses)/100] {
			idlest = append(idlest, cs.open[u.conn].socket)
			delete(cs.open, u.conn)
		}
	}
	cs.open[conn] = c
	return idlest
}

func (cs *connections) changed(conn net.Conn, state http.ConnState) {
	if state == http.StateClosed || state == http.StateHijacked {
		cs.mu.Lock()
		delete(cs.open, conn)
		cs.mu.Unlock()
	}
}
