package server

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/signin"
	"halden.example/bracket/internal/transport/creds"
)

// security closes a server's three ports. The zero value leaves them plain, which is allowed on loopback only.
type security struct {
	clients, fromPeers *tls.Config
	toPeers            func() *tls.Config
	watchPeer          func(context.Context, *tls.Conn)
	isSiteAdmin        func(secret string) bool
	isRevoked          func(fingerprint string) bool
	identity           *creds.Identity
	provider           *signin.Provider
}

func secure(ctx context.Context, c *Config) (security, error) {
	addresses := append(slices.Collect(maps.Values(c.Peers)), c.HTTP, c.Field, c.peerListen())
	if c.Sandbox != nil {
		if err := creds.RequireLoopback(append(addresses, c.Sandbox.Host)...); err != nil {
			return security{}, fmt.Errorf("--sandbox works on loopback only: %w", err)
		}
	}
	if c.Credentials == "" {
		if c.HTTPCert != "" || c.HTTPKey != "" || c.OIDC != (signin.Config{}) {
			return security{}, errors.New("--http-cert, --http-key and the --oidc flags need --credentials, without which a server has no TLS and asks for no token")
		}
		return security{}, creds.RequireLoopback(addresses...)
	}
	identity, err := creds.Open(ctx, c.Credentials)
	if err != nil {
		return security{}, err
	}
	if !identity.Party().Server {
		return security{}, fmt.Errorf("%s holds the credentials of a field process, not of a server", c.Credentials)
	}
	clients, err := withCompanyCertificate(ctx, c, identity.Listening(creds.Clients, "h2", "http/1.1"))
	if err != nil {
		return security{}, err
	}
	var provider *signin.Provider
	if c.OIDC != (signin.Config{}) {
		if provider, err = signin.New(c.OIDC); err != nil {
			return security{}, err
		}
	}
	return security{
		provider:    provider,
		clients:     clients,
		fromPeers:   identity.Listening(creds.Servers),
		toPeers:     identity.Dialing,
		watchPeer:   identity.CloseWhenRevoked,
		isSiteAdmin: identity.IsAdminToken,
		isRevoked:   identity.Revokes,
		identity:    identity,
	}, nil
}

func withCompanyCertificate(ctx context.Context, c *Config, site *tls.Config) (*tls.Config, error) {
	if c.HTTPCert == "" && c.HTTPKey == "" {
		return site, nil
	}
	if c.HTTPCert == "" || c.HTTPKey == "" {
		return nil, errors.New("--http-cert and --http-key go together; if one file has both, give it twice")
	}
	company, err := creds.OpenCompany(ctx, c.HTTPCert, c.HTTPKey)
	if err != nil {
		return nil, fmt.Errorf("--http-cert: %w", err)
	}
	if host, _, err := net.SplitHostPort(c.httpForOthers()); err == nil && !company.Covers(host) {
		slog.Warn("a console that loses its server looks for this one at a name that --http-cert lacks: give --http a name from the certificate", "name", host)
	}
	return company.Beside(site), nil
}

// checkProvider only warns, since queries need no provider.
func (g security) checkProvider(ctx context.Context) {
	if g.provider == nil {
		return
	}
	if err := g.provider.Check(ctx); err == nil {
		slog.Info("people can sign in", "issuer", g.provider.Issuer)
	} else if ctx.Err() == nil {
		slog.Warn("nobody can sign in here yet", "cause", err)
	}
}

// revoke takes the revocations in the replicated log, which outlast any older copy of the credentials folder.
func (g security) revoke(fingerprints []string) {
	if g.identity != nil {
		g.identity.Revoke(fingerprints)
	}
}

// shareRevocations puts those that this server knows of into the replicated log, until ctx ends.
// It calls tried after each try, the first of which covers those that the server's own log had at its start.
func (g security) shareRevocations(ctx context.Context, changes *admin.Admin, onDisk []registry.Revocation, tried func()) {
	const every, untilJoined = 200 * time.Millisecond, 5 * time.Millisecond
	if g.identity == nil {
		tried()
		return
	}
	for wait := untilJoined; clock.Sleep(ctx, wait); {
		if !changes.Cluster.Ready() {
			continue
		}
		if changes.ShareAuthors(ctx, onDisk) == nil {
			onDisk = nil
		}
		if err := changes.ShareRevocations(ctx, g.identity.Revocations()); err != nil && ctx.Err() == nil {
			slog.Warn("revocations are not yet in the replicated log", "cause", err)
		}
		tried()
		wait = every
	}
}
