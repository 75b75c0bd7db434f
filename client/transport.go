package client

import (
	"context"
	"net"
	"net/http"
	"time"

	"halden.example/bracket/internal/transport/socket"
)

const (
	connectTimeout = 2 * time.Second
	// A connection that has been quiet for this long is pinged, and is closed if as long again passes.
	// Otherwise one that a partition has left backing off would stay in use after the network heals.
	pingAfter = time.Second
	// Over HTTP/1.1 each query in flight has a connection, which is kept for the next.
	idleConnections = 4096
)

type dialer func(ctx context.Context, network, address string) (net.Conn, error)

func newDialer() *socket.Dialer {
	return &socket.Dialer{Dialer: net.Dialer{Timeout: connectTimeout, Control: socket.ResendSoon.Control}}
}

// dialUntil makes connections that are closed when life ends. A transport can close only those that it knows to be idle.
func dialUntil(life context.Context, tcp *socket.Dialer) dialer {
	return func(ctx context.Context, _, address string) (net.Conn, error) {
		conn, err := socket.Dial(ctx, tcp, address)
		if err != nil {
			return nil, err
		}
		return ownedConn{conn, context.AfterFunc(life, func() { _ = conn.Close() })}, nil
	}
}

type ownedConn struct {
	net.Conn
	disown func() bool
}

func (c ownedConn) Close() error {
	c.disown()
	return c.Conn.Close()
}

// callTransport speaks what any proxy does: HTTP/1.1, or HTTP/2 where TLS negotiates it.
func callTransport(dial dialer, trust *trust) *http.Transport {
	t := newTransport(dial, trust, "h2", "http/1.1")
	t.Protocols.SetHTTP2(true)
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
	t.MaxIdleConnsPerHost, t.IdleConnTimeout = idleConnections, time.Minute
	return t
}

// streamTransport speaks only HTTP/1.1, which gives each stream its own socket and passes no line between goroutines.
func streamTransport(dial dialer, trust *trust) *http.Transport {
	t := newTransport(dial, trust, "http/1.1")
	t.DisableKeepAlives = true
	t.ReadBufferSize, t.WriteBufferSize = bufferBytes, bufferBytes
	return t
}

func newTransport(dial dialer, trust *trust, protocols ...string) *http.Transport {
	t := &http.Transport{
		Protocols:          new(http.Protocols),
		DialContext:        dial,
		DialTLSContext:     trust.dial(dial, protocols),
		DisableCompression: true,
	}
	t.Protocols.SetHTTP1(true)
	return t
}
