// Package signin asks an OpenID Connect provider who someone is.
//
// The server itself redeems each code, so an ID token never passes through a caller's hands, and cannot be replayed.
// Nothing is kept between the steps, so each may go to another server.
package signin

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"halden.example/bracket/internal/transport/creds"
	"halden.example/bracket/internal/transport/socket"
)

const (
	// patience is for each request to the provider.
	patience        = 10 * time.Second
	rediscoverAfter = 10 * time.Minute
)

// Config holds the server's flags that begin with --oidc.
type Config struct {
	Issuer      string `placeholder:"URL" help:"The OpenID Connect provider at which people sign in."`
	ClientID    string `name:"client-id" placeholder:"ID" help:"Bracket's client ID there."`
	SecretFile  string `placeholder:"FILE" help:"Holds the client's secret, if the provider gave one. It is read at each sign-in."`
	CA          string `name:"ca" placeholder:"FILE" help:"The provider's certificate authority, if the system does not trust it."`
	NameClaim   string `placeholder:"CLAIM" help:"The claim that names a person. The default is preferred_username, or else email, or else sub."`
	GroupsClaim string `placeholder:"CLAIM" help:"The claim that lists a person's groups. The default is groups."`
	Scopes      string `placeholder:"SCOPE,..." help:"The scopes to ask for beside openid. The default is profile, email and groups, as far as the provider lists them."`
}

// Provider is safe for concurrent use.
type Provider struct {
	Config
	client *http.Client
	latest atomic.Pointer[discovery]
}

type discovery struct {
	*oidc.Provider
	scopes []string
	at     time.Time
}

// New checks the flags. It contacts nobody, so a provider that is down cannot keep a server from starting.
func New(c Config) (*Provider, error) {
	if c.Issuer == "" || c.ClientID == "" {
		return nil, errors.New("single sign-on needs both --oidc-issuer and --oidc-client-id")
	}
	if issuer, err := url.Parse(c.Issuer); err != nil || !isPrivate(issuer) || issuer.User != nil || issuer.RawQuery != "" {
		return nil, errors.New("--oidc-issuer must be a plain https URL, such as https://login.example/realms/grid")
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	if c.CA != "" {
		text, err := creds.ReadWholePEM(c.CA)
		if err != nil {
			return nil, fmt.Errorf("--oidc-ca: %w", err)
		}
		transport.TLSClientConfig = &tls.Config{MinVersion: tls.VersionTLS12, RootCAs: x509.NewCertPool()}
		if !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(text) {
			return nil, fmt.Errorf("--oidc-ca: %s holds no certificate", c.CA)
		}
	}
	c.GroupsClaim = cmp.Or(c.GroupsClaim, "groups")
	p := &Provider{Config: c, client: &http.Client{Transport: privateOnly{transport}, Timeout: patience}}
	_, err := p.secret()
	return p, err
}

func isPrivate(u *url.URL) bool {
	return u.Scheme == "https" && u.Host != "" || u.Scheme == "http" && socket.IsLoopback(u.Hostname())
}

// privateOnly keeps secrets off the network, whatever endpoints the provider names.
type privateOnly struct{ next http.RoundTripper }

func (t privateOnly) RoundTrip(r *http.Request) (*http.Response, error) {
	if !isPrivate(r.URL) {
		return nil, errors.New("this endpoint does not use https")
	}
	return t.next.RoundTrip(r)
}

func (p *Provider) secret() (string, error) {
	if p.SecretFile == "" {
		return "", nil
	}
	text, err := os.ReadFile(p.SecretFile)
	if err != nil {
		return "", fmt.Errorf("--oidc-secret-file: %w", err)
	}
	text = bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\ufeff")))
	if len(text) == 0 || bytes.ContainsAny(text, "\n\x00") {
		return "", fmt.Errorf("--oidc-secret-file: %s must hold only the secret, on one line, in ASCII or UTF-8", p.SecretFile)
	}
	return string(text), nil
}

// Check says what would keep people from signing in, as far as that shows without a person.
func (p *Provider) Check(ctx context.Context) error {
	_, err := p.begin(ctx)
	return err
}

// exchange is one step's dealings with the provider.
type exchange struct {
	oauth2.Config
	provider *discovery
}

func (p *Provider) begin(ctx context.Context) (*exchange, error) {
	secret, err := p.secret()
	if err != nil {
		return nil, providerFault(err.Error())
	}
	found := p.latest.Load()
	if found == nil || time.Since(found.at) > rediscoverAfter {
		if found, err = p.discover(ctx); err != nil {
			return nil, providerFault(err.Error())
		}
		p.latest.Store(found)
	}
	endpoint := found.Endpoint()
	endpoint.AuthStyle = oauth2.AuthStyleInParams // Otherwise the library would try each code twice.
	return &exchange{oauth2.Config{ClientID: p.ClientID, ClientSecret: secret, Endpoint: endpoint, Scopes: found.scopes}, found}, nil
}

func (p *Provider) discover(ctx context.Context) (*discovery, error) {
	provider, err := oidc.NewProvider(p.through(ctx), p.Issuer)
	if err != nil {
		return nil, err
	}
	// A provider need not list its scopes, and then has the standard's.
	offered := struct {
		Scopes []string `json:"scopes_supported"`
	}{[]string{"profile", "email"}}
	if err := provider.Claims(&offered); err != nil {
		return nil, err
	}
	// Some providers refuse a scope that they do not know.
	scopes := slices.DeleteFunc([]string{"profile", "email", "groups"}, func(scope string) bool { return !slices.Contains(offered.Scopes, scope) })
	if p.Scopes != "" {
		scopes = slices.DeleteFunc(strings.Fields(strings.ReplaceAll(p.Scopes, ",", " ")), func(scope string) bool { return scope == oidc.ScopeOpenID })
	}
	return &discovery{provider, append([]string{oidc.ScopeOpenID}, scopes...), time.Now()}, nil
}

func (p *Provider) through(ctx context.Context) context.Context {
	return oidc.ClientContext(ctx, p.client)
}
