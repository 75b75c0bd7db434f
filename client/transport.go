package client

import (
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
)

var dialer = &net.Dialer{Timeout: connectTimeout, Control: socket.ResendSoon.Control}

// callTransport speaks only HTTP/2. Replies wait for sensors, so HTTP/1.1 would need thousands of connections.
func callTransport(trust *trust) *http.Transport {
	t := newTransport(trust, "h2")
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
	// Under HTTP/2 this means one dial at a time. Another connection is still opened when one is full.
	t.MaxConnsPerHost = 1
	return t
}

// streamTransport speaks only HTTP/1.1, which gives each stream its own socket and passes no line between goroutines.
func streamTransport(trust *trust) *http.Transport {
	t := newTransport(trust, "http/1.1")
	t.Protocols.SetHTTP1(true)
	t.DisableKeepAlives = true
	t.ReadBufferSize, t.WriteBufferSize = bufferBytes, bufferBytes
	return t
}

func newTransport(trust *trust, protocol string) *http.Transport {
	return &http.Transport{
		Protocols:          new(http.Protocols),
		DialContext:        dialer.DialContext,
		DialTLSContext:     trust.dial(protocol),
		DisableCompression: true,
	}
}
