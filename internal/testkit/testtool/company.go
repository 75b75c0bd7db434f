package testtool

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"
)

// Company is an outside authority, which issues certificates through an intermediate one.
type Company struct {
	// Root is in PEM.
	Root   []byte
	issuer *issued
}

type issued struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
	pem         []byte
}

// NewCompany makes a new authority.
func NewCompany() *Company {
	authority := func(name string) *x509.Certificate {
		return &x509.Certificate{Subject: pkix.Name{CommonName: name}, IsCA: true, BasicConstraintsValid: true, KeyUsage: x509.KeyUsageCertSign}
	}
	root := issue(authority("Company root"), nil)
	return &Company{root.pem, issue(authority("Company issuer"), root)}
}

// Issue returns a server's chain and its key, in PEM.
func (c *Company) Issue(name string, hosts ...string) (chain, key []byte) {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: name}, ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}}
	for _, host := range hosts {
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	leaf := issue(template, c.issuer)
	return append(leaf.pem, c.issuer.pem...), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: MustGet(x509.MarshalPKCS8PrivateKey(leaf.key))})
}

// CompanyFolder returns one with the files root, cert and key: a new authority, and a chain and a key from it for these hosts.
func CompanyFolder(tb testing.TB, hosts ...string) string {
	tb.Helper()
	dir, company := tb.TempDir(), NewCompany()
	chain, key := company.Issue("company", hosts...)
	for name, content := range map[string][]byte{"root": company.Root, "cert": chain, "key": key} {
		Must(tb, os.WriteFile(filepath.Join(dir, name), content, 0o600))
	}
	return dir
}

func issue(template *x509.Certificate, by *issued) *issued {
	key := MustGet(ecdsa.GenerateKey(elliptic.P256(), rand.Reader))
	if by == nil {
		by = &issued{certificate: template, key: key}
	}
	template.NotBefore, template.NotAfter = time.Now().Add(-time.Hour), time.Now().Add(24*time.Hour)
	der := MustGet(x509.CreateCertificate(rand.Reader, template, by.certificate, key.Public(), by.key))
	return &issued{MustGet(x509.ParseCertificate(der)), key, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: der})}
}
