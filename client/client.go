// Package client asks a Bracket cluster questions. It spreads them over the servers,
// moves them off a server that fails or falls silent, and always returns by the deadline.
package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/socket"
)

const (
	connectTimeout = 2 * time.Second
	// A connection that has been quiet for this long is pinged, and is closed if as long again passes.
	// Otherwise one that a partition has left backing off would stay in use after the network heals.
	pingAfter = time.Second
)

// Config says where a cluster is and how to get in.
type Config struct {
	// Servers lists every server, as HOST:PORT or as a URL.
	// HOST:PORT means HTTPS, except on loopback with no CAFile.
	Servers []string
	// Token is sent as a bearer token, if set.
	Token string
	// CAFile is the PEM file of the site's certificate authority. If empty, the system's authorities are trusted.
	CAFile string
}

// Client is safe for concurrent use. Share one, since it learns which servers are well.
type Client struct {
	servers     []*server
	turn        atomic.Uint32
	recoveredAt atomic.Int64 // since processStart
	header      http.Header
	transport   *http.Transport
	changes     broadcast

	stop     context.CancelFunc
	monitors sync.WaitGroup
}

// New checks the configuration. It contacts no server.
func New(config Config) (*Client, error) {
	if len(config.Servers) == 0 {
		return nil, errors.New("no server address was given")
	}
	trust, err := trusting(config.CAFile)
	if err != nil {
		return nil, err
	}
	c := &Client{
		header:    http.Header{"Content-Type": {"application/json"}},
		transport: newTransport(trust),
	}
	if config.Token != "" {
		c.header.Set("Authorization", "Bearer "+strings.TrimSpace(config.Token))
	}
	for _, address := range config.Servers {
		base, err := baseURL(address, config.CAFile != "")
		if err != nil {
			return nil, err
		}
		c.servers = append(c.servers, newServer(base, &c.changes))
	}
	// Short-lived clients must not all start on the first server.
	c.turn.Store(uint32(time.Now().UnixMicro() % int64(len(c.servers))))
	ctx, stop := context.WithCancel(context.Background())
	c.stop = stop
	for _, s := range c.servers {
		c.monitors.Go(func() { s.monitor(ctx, c.transport) })
	}
	return c, nil
}

// Close releases the client's goroutines and connections.
func (c *Client) Close() {
	c.stop()
	c.monitors.Wait()
	c.transport.CloseIdleConnections()
}

// Servers returns each server's base URL, in the order given.
func (c *Client) Servers() []string {
	urls := make([]string, len(c.servers))
	for i, s := range c.servers {
		urls[i] = s.url
	}
	return urls
}

// newTransport speaks only HTTP/2. Replies wait for sensors, so HTTP/1.1 would need thousands of connections.
func newTransport(trust *tls.Config) *http.Transport {
	var protocols http.Protocols
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	return &http.Transport{
		Protocols:           &protocols,
		HTTP2:               &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingAfter},
		DialContext:         (&net.Dialer{Timeout: connectTimeout}).DialContext,
		TLSClientConfig:     trust,
		TLSHandshakeTimeout: connectTimeout,
		// Under HTTP/2 this means one dial at a time. Another connection is still opened when one is full.
		MaxConnsPerHost:    1,
		DisableCompression: true,
	}
}

func trusting(caFile string) (*tls.Config, error) {
	trust := &tls.Config{MinVersion: tls.VersionTLS12, ClientSessionCache: tls.NewLRUClientSessionCache(0)}
	if caFile == "" {
		return trust, nil
	}
	pem, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	trust.RootCAs = x509.NewCertPool()
	if !trust.RootCAs.AppendCertsFromPEM(pem) {
		return nil, fmt.Errorf("%s holds no PEM certificate", caFile)
	}
	return trust, nil
}

// baseURL never picks plain HTTP by itself for an address where the token would cross a network.
func baseURL(address string, haveCA bool) (string, error) {
	text := strings.TrimSpace(address)
	hasScheme := strings.Contains(text, "://")
	if !hasScheme {
		text = "https://" + text
	}
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || (u.Scheme != "http" && u.Scheme != "https") {
		return "", fmt.Errorf("server address %q is neither HOST:PORT nor an HTTP URL", address)
	}
	if !hasScheme && !haveCA && socket.IsLoopback(u.Hostname()) {
		u.Scheme = "http"
	}
	return strings.TrimSuffix(u.String(), "/"), nil
}
