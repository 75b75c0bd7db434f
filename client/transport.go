package client

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	connectTimeout = 2 * time.Second
	// A connection that has been quiet for this long is pinged, and is closed if as long again passes.
	// Otherwise one that a partition has left backing off would stay in use after the network heals.
	pingAfter = time.Second
)

// callTransport speaks only HTTP/2. Replies wait for sensors, so HTTP/1.1 would need thousands of connections.
func callTransport(trust *tls.Config) *http.Transport {
	t := newTransport(trust)
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter}
	// Under HTTP/2 this means one dial at a time. Another connection is still opened when one is full.
	t.MaxConnsPerHost = 1
	return t
}

// streamTransport speaks only HTTP/1.1, which gives each stream its own socket and passes no line between goroutines.
func streamTransport(trust *tls.Config) *http.Transport {
	t := newTransport(trust)
	t.Protocols.SetHTTP1(true)
	t.DisableKeepAlives = true
	t.ReadBufferSize, t.WriteBufferSize = bufferBytes, bufferBytes
	return t
}

func newTransport(trust *tls.Config) *http.Transport {
	return &http.Transport{
		Protocols:           new(http.Protocols),
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     trust.Clone(),
		TLSHandshakeTimeout: connectTimeout,
		DisableCompression:  true,
	}
}
