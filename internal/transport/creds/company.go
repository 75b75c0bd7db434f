package creds

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// Company is a certificate from an outside authority, which a server shows only to clients. It follows changes to its files.
type Company struct {
	certFile, keyFile string
	current           atomic.Pointer[tls.Certificate]
}

// OpenCompany reads a certificate and its key, and rereads them until ctx ends.
func OpenCompany(ctx context.Context, certFile, keyFile string) (*Company, error) {
	c := &Company{certFile: certFile, keyFile: keyFile}
	if err := c.reload(); err != nil {
		return nil, err
	}
	go c.follow(ctx)
	return c, nil
}

func (c *Company) follow(ctx context.Context) {
	for said := ""; clock.Sleep(ctx, reloadEvery); {
		if err := c.reload(); err == nil {
			said = ""
		} else if err.Error() != said {
			said = err.Error()
			slog.Warn("keeping the previous certificate for clients", "error", err)
		}
	}
}

func (c *Company) reload() error {
	next, err := readPair(c.certFile, c.keyFile)
	if err != nil {
		return err
	}
	if old := c.current.Swap(&next); old != nil && slices.EqualFunc(old.Certificate, next.Certificate, bytes.Equal) {
		return nil
	}
	leaf := next.Leaf
	slog.Info("took a certificate for clients", "file", c.certFile, "names", leaf.DNSNames, "addresses", leaf.IPAddresses, "expires", leaf.NotAfter)
	// The clock here may be the one that is wrong, so it is used all the same.
	if now := time.Now(); now.After(leaf.NotAfter) || now.Before(leaf.NotBefore) {
		slog.Warn("the certificate for clients is not valid now", "file", c.certFile, "from", leaf.NotBefore, "until", leaf.NotAfter)
	}
	return nil
}

func readPair(certFile, keyFile string) (pair tls.Certificate, _ error) {
	chain, chainErr := ReadWholePEM(certFile)
	key, keyErr := ReadWholePEM(keyFile)
	if err := cmp.Or(chainErr, keyErr); err != nil {
		return pair, err
	}
	if bytes.Contains(key, []byte("BEGIN ENCRYPTED")) || bytes.Contains(key, []byte("Proc-Type: 4,ENCRYPTED")) {
		return pair, fmt.Errorf("%s has a passphrase: save the key without one, as with `openssl pkey`", keyFile)
	}
	pair, err := tls.X509KeyPair(chain, key)
	if err != nil {
		return pair, fmt.Errorf("%s must begin with the certificate of the key in %s: %w", certFile, keyFile, err)
	}
	if len(pair.Leaf.DNSNames)+len(pair.Leaf.IPAddresses) == 0 {
		return pair, errors.New(certFile + " has no subject alternative name, so no client would accept it")
	}
	return pair, nil
}

// ReadWholePEM refuses a file that ends inside a block, which package pem would skip. Nor does that package expect a byte-order mark.
func ReadWholePEM(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	const dashes = "-----"
	blocks := bytes.Count(text, []byte(dashes+"BEGIN "))
	if blocks == 0 {
		return nil, fmt.Errorf("%s is not a PEM file, in ASCII or UTF-8: convert DER with `openssl x509`, and PFX with `openssl pkcs12`", path)
	}
	if bytes.Count(text, []byte(dashes)) < 4*blocks {
		return nil, errors.New(path + " is cut short")
	}
	return bytes.ReplaceAll(text, []byte("\ufeff"), nil), nil
}

// Covers reports whether the certificate is for that name or address.
func (c *Company) Covers(host string) bool { return c.current.Load().Leaf.VerifyHostname(host) == nil }

// Beside returns a listener's settings, with this certificate for the names that it covers. Every other name keeps the site's,
// and so does a client which says that it trusts the site's authority.
func (c *Company) Beside(site *tls.Config) *tls.Config {
	both := site.Clone()
	both.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		config, err := site.GetConfigForClient(hello)
		if err != nil {
			return nil, err
		}
		dialled, _, _ := net.SplitHostPort(hello.Conn.LocalAddr().String()) // A client that dials an address sends no name.
		host := cmp.Or(hello.ServerName, dialled)
		// Such a client may have come through any of the site's addresses, by way of a NAT or a tunnel.
		leaf := config.Certificates[0].Leaf
		mayFit := leaf.VerifyHostname(host) == nil || hello.ServerName == "" && len(leaf.IPAddresses) > 0
		wantsSite := slices.Contains(hello.SupportedProtos, api.SiteTrustProtocol) && mayFit
		if !wantsSite && c.Covers(host) {
			config.Certificates = []tls.Certificate{*c.current.Load()}
		}
		return config, nil
	}
	return both
}
