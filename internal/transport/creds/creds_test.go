package creds

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func newSite(t *testing.T) *Site {
	t.Helper()
	site, err := Create(filepath.Join(t.TempDir(), "site"),
		Party{Name: "server-1", Server: true, Hosts: []string{"one.example", "127.0.0.1"}},
		Party{Name: "server-2", Server: true},
		Party{Name: "north", Stations: []string{"n/2 é?#", "n1"}})
	testtool.Must(t, err)
	return site
}

func open(t *testing.T, site *Site, name string) *Identity {
	t.Helper()
	identity, err := Open(t.Context(), site.Folder(name))
	testtool.Must(t, err)
	return identity
}

// connect returns the listener's end of a connection, or why either end refused.
func connect(t *testing.T, listening, dialing *tls.Config) (*tls.Conn, error) {
	t.Helper()
	near, far := net.Pipe()
	t.Cleanup(func() { testtool.Must(t, errors.Join(near.Close(), far.Close())) })
	dialed := make(chan error, 1)
	go func() {
		dialed <- tls.Client(far, dialing).HandshakeContext(t.Context())
		_, _ = io.Copy(io.Discard, far)
	}()
	// A pipe has no buffer, so an end that refuses midway can block on its alert.
	testtool.Must(t, errors.Join(near.SetWriteDeadline(time.Now().Add(time.Minute)), far.SetWriteDeadline(time.Now().Add(time.Minute))))
	conn := tls.Server(near, listening)
	return conn, errors.Join(conn.HandshakeContext(t.Context()), <-dialed)
}

func wantError(t *testing.T, err error, cause string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), cause) {
		t.Fatalf("got error %v, want one about %q", err, cause)
	}
}

func TestEachPartyKeepsToItsRole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newSite(t)
		one, two, north := open(t, site, "server-1"), open(t, site, "server-2"), open(t, site, "north")

		conn, err := connect(t, one.Listening(Stations), north.Dialing())
		testtool.Must(t, err)
		p := PartyOf(conn.ConnectionState())
		if p.Server || !p.SpeaksFor("n1") || !p.SpeaksFor("n/2 é?#") || p.SpeaksFor("n2") {
			t.Errorf("north appears as %+v", p)
		}
		_, err = connect(t, one.Listening(Servers), two.Dialing())
		testtool.Must(t, err)

		_, err = connect(t, one.Listening(Servers), north.Dialing())
		wantError(t, err, "cannot act as a server")
		_, err = connect(t, one.Listening(Stations), two.Dialing())
		wantError(t, err, "cannot act as a field process")
		_, err = connect(t, north.Listening(Servers), two.Dialing())
		wantError(t, err, "certificate is not valid for any names")
		_, err = connect(t, one.Listening(Stations), open(t, newSite(t), "north").Dialing())
		wantError(t, err, "unknown authority")

		client := &tls.Config{RootCAs: one.Dialing().RootCAs, ServerName: "one.example"}
		_, err = connect(t, one.Listening(Clients), client)
		testtool.Must(t, err)
		_, err = connect(t, one.Listening(Stations), client)
		wantError(t, err, "didn't provide a certificate")
		client.MaxVersion = tls.VersionTLS12
		_, err = connect(t, one.Listening(Clients), client)
		wantError(t, err, "unsupported versions")
	})
}

func TestWallClockChangesNothing(t *testing.T) {
	site := newSite(t)
	for _, now := range []time.Time{time.Now().Add(-time.Hour), time.Now().Add(time.Hour), time.Unix(0, 0), time.Now().AddDate(100, 0, 0)} {
		dialing := open(t, site, "north").Dialing()
		listening, err := open(t, site, "server-1").Listening(Stations).GetConfigForClient(nil)
		testtool.Must(t, err)
		dialing.Time = func() time.Time { return now }
		listening.Time = dialing.Time
		if _, err := connect(t, listening, dialing); err != nil {
			t.Errorf("at %v: %v", now, err)
		}
	}
}

func TestReplaceAndRevokeNeedNoRestart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newSite(t)
		server, north := open(t, site, "server-1"), open(t, site, "north")
		listening, old := server.Listening(Stations), north.Dialing()
		conn, err := connect(t, listening, old)
		testtool.Must(t, err)
		go server.CloseWhenRevoked(t.Context(), conn)

		testtool.Must(t, site.Replace("north"))
		_, err = conn.Read(make([]byte, 1))
		wantError(t, err, "closed")
		time.Sleep(2 * reloadEvery)
		_, err = connect(t, listening, old)
		wantError(t, err, "north is revoked")
		conn, err = connect(t, listening, north.Dialing())
		testtool.Must(t, err)
		if !PartyOf(conn.ConnectionState()).SpeaksFor("n1") {
			t.Error("the replacement lost its stations")
		}

		testtool.Must(t, site.Revoke("server-1"))
		time.Sleep(2 * reloadEvery)
		_, err = connect(t, listening, north.Dialing())
		wantError(t, err, "server-1 is revoked")
	})
}

func TestDamagedRevocationListKeepsTheLastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newSite(t)
		north := open(t, site, "north").Dialing()
		testtool.Must(t, site.Revoke("north"))
		server := open(t, site, "server-1")
		testtool.Must(t, os.Rename(filepath.Join(newSite(t).Folder("north"), revokedFile), filepath.Join(site.Folder("server-1"), revokedFile)))
		time.Sleep(2 * reloadEvery)
		_, err := connect(t, server.Listening(Stations), north)
		wantError(t, err, "revoked")
		_, err = Open(t.Context(), site.Folder("server-1"))
		wantError(t, err, revokedFile)
	})
}

func TestAdminToken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		site := newSite(t)
		server := open(t, site, "server-2")
		token := func() string {
			text, err := os.ReadFile(filepath.Join(site.Folder(AdminFolder), TokenFile))
			testtool.Must(t, err)
			return strings.TrimSpace(string(text))
		}
		first := token()
		if !server.IsAdminToken(first) || server.IsAdminToken("") || open(t, site, "north").IsAdminToken(first) {
			t.Fatal("only a server should know the token, and no other")
		}
		testtool.Must(t, site.Replace(AdminFolder))
		second := token()
		time.Sleep(2 * reloadEvery)
		if server.IsAdminToken(first) || !server.IsAdminToken(second) {
			t.Fatal("the token was not replaced")
		}
		testtool.Must(t, site.Revoke(AdminFolder))
		time.Sleep(2 * reloadEvery)
		if server.IsAdminToken(second) || server.IsAdminToken("") {
			t.Fatal("the token was not revoked")
		}
	})
}

func TestTenThousandStationsInOneCertificate(t *testing.T) {
	site := newSite(t)
	stations := make([]string, 20000)
	for i := range stations {
		stations[i] = fmt.Sprintf("station-%05d", i)
	}
	wantError(t, site.Issue(Party{Name: "all", Stations: stations}), "do not fit")
	testtool.Must(t, site.Issue(Party{Name: "half", Stations: stations[:10000]}))
	conn, err := connect(t, open(t, site, "server-1").Listening(Stations), open(t, site, "half").Dialing())
	testtool.Must(t, err)
	if got := len(PartyOf(conn.ConnectionState()).Stations); got != 10000 {
		t.Errorf("the certificate names %d stations", got)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	site := newSite(t)
	wantError(t, site.Issue(Party{Name: "../up", Server: true}), "cannot name a folder")
	wantError(t, site.Issue(Party{Name: "authority", Server: true}), "cannot name a folder")
	wantError(t, site.Issue(Party{Name: "north", Stations: []string{"a"}}), "already has credentials")
	wantError(t, site.Issue(Party{Name: "south"}), "name each station")
	wantError(t, site.Issue(Party{Name: "s", Server: true, Hosts: []string{"one.example:7400"}}), "leave out the port")
	wantError(t, site.Revoke("authority"), "no server or field process")
	_, err := Create(site.dir)
	wantError(t, err, "exists")
}

func TestRequireLoopback(t *testing.T) {
	testtool.Must(t, RequireLoopback("127.0.0.1:1", "localhost:1", "[::1]:1"))
	for _, address := range []string{":1", "0.0.0.0:1", "192.0.2.1:1", "localhost.example:1"} {
		wantError(t, RequireLoopback(address), "needs --credentials")
	}
}
