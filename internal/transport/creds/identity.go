package creds

import (
	"context"
	"crypto/subtle"
	"crypto/tls"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/socket"
)

// reloadEvery is how long a replaced file can go unnoticed.
const reloadEvery = time.Second

// Callers says who may connect to a listener.
type Callers int

const (
	// Servers must show a server's certificate.
	Servers Callers = iota
	// Stations must show a field process's certificate.
	Stations
	// Clients show no certificate. They send a token instead.
	Clients
)

// Identity is one party's credentials. It follows changes to their folder, and is safe for concurrent use.
type Identity struct {
	dir      string
	current  atomic.Pointer[folder]
	changing sync.Mutex // held while current is replaced
}

// Open reads a party's folder, and rereads it until ctx ends. No later call waits for the disk.
func Open(ctx context.Context, dir string) (*Identity, error) {
	i := &Identity{dir: dir}
	i.current.Store(new(folder))
	if err := i.reload(); err != nil {
		return nil, fmt.Errorf("credentials: %w", err)
	}
	go i.follow(ctx)
	return i, nil
}

func (i *Identity) reload() error {
	f, err := i.current.Load().reread(i.dir)
	if f == nil {
		return err
	}
	i.changing.Lock()
	defer i.changing.Unlock()
	f.revoked = f.revoked.with(i.Revocations()...) // Revoke may have added some while the disk was read.
	i.current.Store(f)
	return err
}

func (i *Identity) follow(ctx context.Context) {
	failing := false
	for clock.Sleep(ctx, reloadEvery) {
		err := i.reload()
		if err != nil && !failing {
			slog.Warn("keeping the previous copy of a credentials file", "error", err)
		}
		failing = err != nil
	}
}

// Party returns whose credentials these are.
func (i *Identity) Party() Party { return partyIn(i.current.Load().certificate.Leaf) }

// Listening returns the settings for a server's listener. They stay current, so call it once.
func (i *Identity) Listening(callers Callers, protocols ...string) *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, NextProtos: protocols, GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		f := i.current.Load()
		config := &tls.Config{
			MinVersion:             tls.VersionTLS13,
			NextProtos:             protocols,
			Certificates:           []tls.Certificate{f.certificate},
			SessionTicketsDisabled: true,
		}
		if callers != Clients {
			config.ClientAuth = tls.RequireAndVerifyClientCert
			config.ClientCAs = f.roots
			config.VerifyConnection = i.admit(callers)
		}
		return config, nil
	}}
}

// Dialing returns the settings for one connection to any of the site's servers. Call it for each connection.
func (i *Identity) Dialing() *tls.Config {
	f := i.current.Load()
	return &tls.Config{
		MinVersion:       tls.VersionTLS13,
		Certificates:     []tls.Certificate{f.certificate},
		RootCAs:          f.roots,
		ServerName:       serverName,
		VerifyConnection: i.admit(Servers),
	}
}

func (i *Identity) admit(callers Callers) func(tls.ConnectionState) error {
	return func(state tls.ConnectionState) error {
		leaf := state.PeerCertificates[0]
		switch name := leaf.Subject.CommonName; {
		case i.Revoked(state):
			return fmt.Errorf("the certificate of %s is revoked", name)
		case callers == Servers && !isServer(leaf):
			return fmt.Errorf("%s is a field process, and cannot act as a server", name)
		case callers == Stations && isServer(leaf):
			return fmt.Errorf("%s is a server, and cannot act as a field process", name)
		}
		return nil
	}
}

// Revoked reports whether the other end's certificate is revoked now.
func (i *Identity) Revoked(state tls.ConnectionState) bool {
	return len(state.PeerCertificates) > 0 && i.current.Load().revoked.hold(state.PeerCertificates[0])
}

// CloseWhenRevoked waits until the other end's certificate is revoked and closes conn, or until ctx ends.
func (i *Identity) CloseWhenRevoked(ctx context.Context, conn *tls.Conn) {
	for !i.Revoked(conn.ConnectionState()) {
		if !clock.Sleep(ctx, reloadEvery) {
			return
		}
	}
	_ = conn.NetConn().Close() // The connection's owner sees the failure on its next read.
}

// IsAdminToken reports whether token is the site's first administrator's. Only a server's folder can tell.
func (i *Identity) IsAdminToken(token string) bool {
	f, hash := i.current.Load(), TokenFingerprint(token)
	return subtle.ConstantTimeCompare([]byte(hash), []byte(f.tokenHash)) == 1 && !f.revoked[hash]
}

// RequireLoopback refuses any HOST:PORT that another machine could hold or reach. It guards plain connections.
func RequireLoopback(addresses ...string) error {
	for _, address := range addresses {
		host, _, err := net.SplitHostPort(address)
		if err != nil {
			return err
		}
		if !socket.IsLoopback(host) {
			return fmt.Errorf("%s is not a loopback address, so it needs --credentials (see `bracket credentials init`)", address)
		}
	}
	return nil
}
