package client

import (
	"context"
	"encoding/pem"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// firewall drops what is sent on the connections that it has forgotten.
type firewall struct {
	net.Listener
	restarts atomic.Int32
}

func (f *firewall) Accept() (net.Conn, error) {
	conn, err := f.Listener.Accept()
	return trackedConn{conn, f, f.restarts.Load()}, err
}

type trackedConn struct {
	net.Conn
	by    *firewall
	since int32
}

func (c trackedConn) Write(p []byte) (int, error) {
	if c.by.restarts.Load() != c.since {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func TestQueryMovesOffAConnectionThatAFirewallHasForgotten(t *testing.T) {
	for _, noStream := range []bool{false, true} {
		f := new(fake)
		f.reply.Store(&anAnswer)
		server := unstarted(t, f)
		wall := &firewall{Listener: server.Listener}
		server.Listener, server.EnableHTTP2 = wall, true
		server.StartTLS()
		ca := filepath.Join(t.TempDir(), "ca.pem")
		testtool.Must(t, os.WriteFile(ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
		c := connect(t, Config{Servers: []string{server.URL}, CAFile: ca, NoStream: noStream})
		// Only this keeps HTTP/2's own ping from ending the connection in the end.
		c.calls.transport.HTTP2 = new(http.HTTP2Config)
		c.Connect(t.Context())
		mustAnswer(t, c)
		wall.restarts.Add(1)
		mustAnswer(t, c)
		c.Close()
	}
}

func TestLongWaitKeepsItsConnectionThroughAPause(t *testing.T) {
	_, fakes := cluster(t, 1)
	f := fakes[0]
	c := connect(t, Config{Servers: []string{f.URL}, NoStream: true})
	mustAnswer(t, c)
	f.pause()
	resumed, done := context.WithCancel(t.Context())
	time.AfterFunc(10*checkGrace, func() { f.resume(); done() })
	mustAnswer(t, c)
	if <-resumed.Done(); f.queries.Load() != 2 {
		t.Errorf("two queries were asked %d times", f.queries.Load())
	}
}
