package client

import (
	"context"
	"net"
	"net/http"
	"time"

	"halden.example/bracket/internal/socket"
)

const (
	connectTimeout = 2 * time.Second
	// A connection that has been quiet for this long is pinged, and is closed if as long again passes.
	// Otherwise one that a partition has left backing off would stay in use after the network heals.
	pingAfter = time.Second
	// Over HTTP/1.1 each query in flight has a connection, which is kept for the next.
	idleConnections = 4096
)

func dial(ctx context.Context, _, address string) (net.Conn, error) {
	return socket.Dial(ctx, &net.Dialer{Timeout: connectTimeout, Control: socket.ResendSoon.Control}, address)
}

// callTransport speaks what any proxy does: HTTP/1.1, or HTTP/2 where TLS negotiates it.
func callTransport(trust *trust) *http.Transport {
	t := newTransport(trust, "h2", "http/1.1")
	t.Protocols.SetHTTP2(true)
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
	t.MaxIdleConnsPerHost, t.IdleConnTimeout = idleConnections, time.Minute
	return t
}

// streamTransport speaks only HTTP/1.1, which gives each stream its own socket and passes no line between goroutines.
func streamTransport(trust *trust) *http.Transport {
	t := newTransport(trust, "http/1.1")
	t.DisableKeepAlives = true
	t.ReadBufferSize, t.WriteBufferSize = bufferBytes, bufferBytes
	return t
}

func newTransport(trust *trust, protocols ...string) *http.Transport {
	t := &http.Transport{
		Protocols:          new(http.Protocols),
		DialContext:        dial,
		DialTLSContext:     trust.dial(protocols),
		DisableCompression: true,
	}
	t.Protocols.SetHTTP1(true)
	return t
}
