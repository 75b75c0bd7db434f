package main

import (
	"encoding/pem"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestCallsShareAFewConnectionsAndNoneWaitsForAnother(t *testing.T) {
	const calls = 200
	var arrived, connections atomic.Int64
	all := make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if arrived.Add(1) == calls {
			close(all)
		}
		select {
		case <-all:
		case <-r.Context().Done():
		}
	}))
	server.EnableHTTP2 = true
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connections.Add(1)
		}
	}
	server.StartTLS()
	defer server.Close()

	s := &site{addresses: server.Listener.Addr().String(), ca: filepath.Join(t.TempDir(), "ca.pem")}
	if err := os.WriteFile(s.ca, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := s.connect(); err != nil {
		t.Fatal(err)
	}
	var callers sync.WaitGroup
	for range calls {
		callers.Go(func() {
			if _, _, err := s.call(1, http.MethodGet, "/", nil, time.Minute); err != nil {
				t.Error(err)
			}
		})
	}
	callers.Wait()
	if n := connections.Load(); n > calls/4 {
		t.Errorf("%d calls opened %d connections", calls, n)
	}
}
