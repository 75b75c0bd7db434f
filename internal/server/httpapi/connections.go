package httpapi

import (
	"log/slog"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/transport/shortcut"
	"halden.example/bracket/internal/transport/socket"
)

const (
	queryPath = "/v1/query"
	// maxStreams is all that a Java program may have in flight, since its client keeps one connection and fails the rest.
	// It is no higher because HTTP/2 looks through a connection's open streams for each frame that it writes.
	maxStreams = 2000
	// idleTimeout closes a connection or a stream that has had no request for this long.
	idleTimeout = 5 * time.Minute
)

// Server returns what serves h to the connections of a listener. It comes before any request.
func (h *Handler) Server() *shortcut.Server {
	var protocols http.Protocols
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	web := shortcut.Add(&http.Server{
		Protocols:         &protocols,
		HTTP2:             &http.HTTP2Config{MaxConcurrentStreams: maxStreams},
		Handler:           h,
		ConnContext:       h.connections.accept,
		ConnState:         h.connections.changed,
		ReadHeaderTimeout: 10 * time.Second,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    64 << 10,
		ErrorLog:          handshakeLog(slog.Default()),
	}, shortcut.Route{Path: queryPath, Take: h.takePost, EachTurn: h.Queries.lookIfOverdue, Header: contentHeader(http.Header{}, jsonType)})
	h.turnstile = share.TurnstileForThisMachine(web.AwaitTurn)
	return web
}

// connection is what its requests share.
type connection struct {
	key    net.Conn // as net/http knows it
	socket net.Conn // under any TLS
	// neededUntil is the clock.Time of its last request, or the last deadline of its queries.
	neededUntil atomic.Int64
	tuned       sync.Once
	raw         syscall.RawConn // nil unless it is TCP
	accepted    clock.Time
	requests    atomic.Int64
	pauses      share.Pauses
	// trip is the least round trip, as the kernel last told it.
	trip atomic.Int64
	// name is for queries that give none. local is who calls from this address, on a server with no tokens.
	name  string
	local *registry.Token
	// party is guarded by the lock of its connections, and is final once known is set.
	party party
	known atomic.Bool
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
func (c *connection) took(now clock.Time, r *http.Request) {
	c.requests.Add(1)
	c.needed(now)
	if c.raw != nil && r.Header[api.PromptAcksHeader] != nil {
		c.tuned.Do(func() { _ = socket.ResendSoon.Control("", "", c.raw) }) // It fails only on a closed connection.
	}
}
