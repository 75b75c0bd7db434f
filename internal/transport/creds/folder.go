// Package creds issues a site's credentials, and turns one party's folder of them into TLS settings.
//
// Certificates have no expiry date, because nothing in Bracket may depend on a wall clock. They end by revocation.
package creds

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"halden.example/bracket/internal/base/durable"
)

// The files in a party's folder.
const (
	AuthorityFile = "ca.pem"
	// bareAuthorityFile has no revocation list, which Java would take for a broken certificate.
	bareAuthorityFile = "ca.crt"
	// The key shares a file with its certificate, so that one rename replaces both.
	identityFile  = "identity.pem"
	revokedFile   = "revoked.pem"
	tokenHashFile = "admin-token.sha256"
	TokenFile     = "token"
)

// folder is the checked content of a party's folder at one moment.
type folder struct {
	authority   *x509.Certificate
	roots       *x509.CertPool
	certificate tls.Certificate
	revoked     revocations
	tokenHash   string
}

// reread returns f with whatever in dir is sound, so that one damaged file holds up no revocation.
func (f folder) reread(dir string) (*folder, error) {
	keyErr := f.takeKey(dir)
	if f.authority == nil {
		return nil, keyErr
	}
	err := errors.Join(keyErr, f.takeRevoked(dir), f.takeTokenHash(dir))
	return &f, err
}

func (f *folder) takeKey(dir string) error {
	authority, err := readCertificate(filepath.Join(dir, AuthorityFile))
	if err != nil {
		return err
	}
	certificate, err := readIdentity(dir)
	if err != nil {
		return err
	}
	if err := certificate.Leaf.CheckSignatureFrom(authority); err != nil {
		return fmt.Errorf("%s is not from the authority in %s: %w", filepath.Join(dir, identityFile), AuthorityFile, err)
	}
	if !authority.Equal(f.authority) {
		// A new authority's list must come with it.
		if _, err := readRevoked(dir, authority); err != nil {
			return err
		}
	}
	f.authority, f.certificate, f.roots = authority, certificate, x509.NewCertPool()
	f.roots.AddCert(authority)
	return nil
}

// takeRevoked only adds, so an older list lets nobody back in.
func (f *folder) takeRevoked(dir string) error {
	list, err := readRevoked(dir, f.authority)
	if err != nil {
		return err
	}
	var fingerprints []string
	for _, entry := range list.RevokedCertificateEntries {
		fingerprints = append(fingerprints, fingerprintOf(entry.SerialNumber))
	}
	f.revoked = f.revoked.with(fingerprints...)
	return nil
}

func (f *folder) takeTokenHash(dir string) error {
	if !isServer(f.certificate.Leaf) {
		return nil
	}
	hashes, err := readTokenHashes(dir)
	if err != nil {
		return err
	}
	f.revoked = f.revoked.with(hashes.revoked...)
	if f.tokenHash != "" && f.tokenHash != hashes.current && f.revoked[hashes.current] {
		return fmt.Errorf("%s is an older copy, whose token is revoked", filepath.Join(dir, tokenHashFile))
	}
	f.tokenHash = hashes.current
	return nil
}

func readIdentity(dir string) (tls.Certificate, error) {
	path := filepath.Join(dir, identityFile)
	certificate, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return certificate, fmt.Errorf("%s: %w", path, err)
	}
	return certificate, nil
}

func readCertificate(path string) (*x509.Certificate, error) {
	return readPEM(path, x509.ParseCertificate)
}

func readRevoked(dir string, authority *x509.Certificate) (*x509.RevocationList, error) {
	return readPEM(filepath.Join(dir, revokedFile), func(der []byte) (*x509.RevocationList, error) {
		list, err := x509.ParseRevocationList(der)
		if err != nil {
			return nil, err
		}
		return list, list.CheckSignatureFrom(authority)
	})
}

func readPEM[T any](path string, parse func(der []byte) (*T, error)) (*T, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s is not a PEM file", path)
	}
	parsed, err := parse(block.Bytes)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return parsed, nil
}

func encodePEM(kind string, der []byte) []byte {
	return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der})
}

// WriteFile replaces a file in one step, since a running party may be reading it. Only its owner can read a new one.
func WriteFile(dir, name string, content []byte) error {
	if err := durable.MkdirAll(dir); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, name), content)
}
