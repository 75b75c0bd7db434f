package client

import (
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

// TestMain hides the machine's name servers, so that only a test's proxy knows far.test.
// A test could not do that for itself, because the dials of earlier tests may outlive them.
func TestMain(m *testing.M) {
	net.DefaultResolver = testtool.Resolver(func(string) time.Duration { return 0 })
	m.Run()
}

func TestRevokedServerGetsNoToken(t *testing.T) {
	t.Run("directly", func(t *testing.T) { revokeAServerAt(t, "127.0.0.1") })
	t.Run("through the company's proxy", func(t *testing.T) {
		t.Setenv("HTTPS_PROXY", testtool.CompanyProxy(t))
		t.Setenv("NO_PROXY", "other.test")
		t.Setenv("no_proxy", "")
		revokeAServerAt(t, "far.test")
	})
}

func revokeAServerAt(t *testing.T, host string) {
	t.Helper()
	site, err := creds.Create(filepath.Join(t.TempDir(), "site"), creds.Party{Name: "stolen", Server: true, Hosts: []string{host}})
	if err != nil {
		t.Fatal(err)
	}
	identity := filepath.Join(site.Folder("stolen"), "identity.pem")
	certificate, err := tls.LoadX509KeyPair(identity, identity)
	if err != nil {
		t.Fatal(err)
	}
	f := new(fake)
	f.reply.Store(&anAnswer)
	var laterTokens atomic.Int64
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") == "Bearer later" {
			laterTokens.Add(1)
		}
		f.ServeHTTP(w, r)
	}))
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, NextProtos: []string{"h2", "http/1.1"}}
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(server.Close)
	config := Config{Servers: []string{strings.Replace(server.URL, "127.0.0.1", host, 1)}, CAFile: filepath.Join(site.Folder(creds.AdminFolder), creds.AuthorityFile)}
	running := connect(t, config)
	mustAnswer(t, running)
	if _, err := running.Call(t.Context(), http.MethodGet, "/readyz", nil); err != nil {
		t.Fatal(err)
	}

	if err := site.Revoke("stolen"); err != nil {
		t.Fatal(err)
	}
	config.Token = "later"
	if refused := mustRefuse(t, connect(t, config), 1000); !strings.Contains(refused.Error(), "stolen is revoked") || laterTokens.Load() > 0 {
		t.Errorf("a new client got %v, and sent its token %d times", refused, laterTokens.Load())
	}
	for limit := time.Now().Add(10 * time.Second); ; time.Sleep(50 * time.Millisecond) {
		if _, err := running.Call(t.Context(), http.MethodGet, "/readyz", nil); err != nil {
			break
		}
		if time.Now().After(limit) {
			t.Fatal("a running client kept its connection")
		}
	}
	if refused := mustRefuse(t, running, 300); refused.Reply.Reason != api.NoServer {
		t.Errorf("a running client got %v", refused)
	}
}
