package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// rereadEvery is how long a replaced authority file can go unnoticed.
const rereadEvery = time.Second

// trust decides which servers may be sent the token. A site's ca.pem holds its revocation list as well as its authority.
type trust struct {
	roots    *x509.CertPool // nil for the system's
	sessions tls.ClientSessionCache
	// ofSite says that the roots include a site's own authority.
	ofSite bool
	// revoked only grows, so a file that is old or half copied restores nothing.
	revoked sync.Map
}

type certificateID struct{ issuer, serial string }

// newTrust follows the file, if there is one, until ctx ends.
func newTrust(ctx context.Context, caFile string) (*trust, error) {
	t := &trust{sessions: tls.NewLRUClientSessionCache(0)}
	if caFile == "" {
		return t, nil
	}
	caFile, err := filepath.Abs(caFile) // A daemon changes its folder.
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read the certificate authority: %w", err)
	}
	if t.roots = x509.NewCertPool(); !t.roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no PEM certificate", caFile)
	}
	t.ofSite = hasSiteAuthority(text)
	if err := t.learn(text); err != nil {
		return nil, fmt.Errorf("%s: %w", caFile, err)
	}
	go func() {
		for clock.Sleep(ctx, rereadEvery) {
			if text, err := os.ReadFile(caFile); err == nil {
				_ = t.learn(text) // It may be in the middle of being replaced.
			}
		}
	}()
	return t, nil
}

func hasSiteAuthority(text []byte) bool {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if c, err := x509.ParseCertificate(block.Bytes); err == nil && strings.HasPrefix(c.Subject.CommonName, api.SiteAuthorityPrefix) {
			return true
		}
	}
	return false
}

func (t *trust) learn(text []byte) error {
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		if block.Type != "X509 CRL" {
			continue
		}
		list, err := x509.ParseRevocationList(block.Bytes)
		if err != nil {
			return err
		}
		for _, entry := range list.RevokedCertificateEntries {
			t.revoked.Store(certificateID{string(list.RawIssuer), entry.SerialNumber.String()}, true)
		}
	}
	return nil
}

// dial makes TLS connections that offer these protocols.
func (t *trust) dial(dial dialer, protocols []string) dialer {
	if t.ofSite {
		protocols = append(slices.Clip(protocols), api.SiteTrustProtocol)
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		ctx, cancel := context.WithTimeout(ctx, connectTimeout)
		defer cancel()
		raw, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		host, _, _ := net.SplitHostPort(address) // It has just been dialled.
		guarded := &guardedConn{Conn: raw, trust: t}
		conn := tls.Client(guarded, &tls.Config{
			MinVersion: tls.VersionTLS12, ServerName: host, NextProtos: protocols,
			RootCAs: t.roots, ClientSessionCache: t.sessions, VerifyConnection: guarded.admit,
		})
		if err := conn.HandshakeContext(ctx); err != nil {
			if _, unknown := errors.AsType[x509.UnknownAuthorityError](err); unknown && t.roots == nil {
				err = fmt.Errorf("%w: %s", err, giveAuthority)
			}
			_ = raw.Close()
			// Nothing has been sent, so this is as safe to repeat elsewhere as a refused connection.
			return nil, &net.OpError{Op: "dial", Net: network, Addr: raw.RemoteAddr(), Err: err}
		}
		return conn, nil
	}
}

// guardedConn carries nothing more once its server's certificate is revoked.
type guardedConn struct {
	net.Conn
	trust *trust
	peer  certificateID
	name  string
}

func (c *guardedConn) admit(state tls.ConnectionState) error {
	leaf := state.PeerCertificates[0]
	c.peer, c.name = certificateID{string(leaf.RawIssuer), leaf.SerialNumber.String()}, leaf.Subject.CommonName
	return c.objection()
}

func (c *guardedConn) objection() error {
	if _, revoked := c.trust.revoked.Load(c.peer); revoked {
		return fmt.Errorf("the certificate of %s is revoked", c.name)
	}
	return nil
}

func (c *guardedConn) Read(p []byte) (int, error)  { return c.guard(c.Conn.Read, p) }
func (c *guardedConn) Write(p []byte) (int, error) { return c.guard(c.Conn.Write, p) }

func (c *guardedConn) guard(transfer func([]byte) (int, error), p []byte) (int, error) {
	if err := c.objection(); err != nil {
		_ = c.Close()
		return 0, err
	}
	return transfer(p)
}
