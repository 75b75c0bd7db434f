package server

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"halden.example/bracket/client"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

// companyFiles returns the paths of an authority, and of a chain and a key for these hosts.
func companyFiles(t *testing.T, hosts ...string) (root, cert, key string) {
	t.Helper()
	dir := testtool.CompanyFolder(t, hosts...)
	return filepath.Join(dir, "root"), filepath.Join(dir, "cert"), filepath.Join(dir, "key")
}

func trusting(file string) *x509.CertPool {
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(testtool.MustGet(os.ReadFile(file)))
	return roots
}

func TestClientsOfEitherAuthorityShareOneAddress(t *testing.T) {
	root, cert, key := companyFiles(t, "127.0.0.1")
	s := newSite(t, 2, true, func(c *Config) { c.HTTPCert, c.HTTPKey = cert, key })
	s.startField() // The servers and the field know only the site's authority, and so does the site's own client.
	address, token := s.configs[1].HTTP, tokenOf(s.authority)

	c := testtool.MustGet(client.New(client.Config{Servers: []string{address}, Token: token, CAFile: root}))
	defer c.Close()
	if reply, err := c.Query(t.Context(), totalLoad); err != nil || !answers(reply, 6) {
		t.Errorf("with the company's authority: %+v, %v", reply, err)
	}

	const script = "import bracket; print(type(bracket.Client().query('sum(load)', accuracy=0.5, deadline_ms=5000)).__name__)"
	for _, trust := range []string{"BRACKET_CA=" + root, "SSL_CERT_FILE=" + root, "BRACKET_CA=" + filepath.Join(s.authority.Folder(creds.AdminFolder), creds.AuthorityFile)} {
		python := exec.CommandContext(t.Context(), testtool.Python(t, "ssl"), "-B", "-c", script)
		python.Env = append(python.Environ(), "PYTHONPATH=../../clients/python", "BRACKET_SERVER=https://"+address, "BRACKET_TOKEN="+token, trust)
		if output, err := python.CombinedOutput(); err != nil || string(output) != "Answer\n" {
			t.Errorf("Python with %s: %s, %v", trust, output, err)
		}
	}
}

func TestNameThatTheCompanyCertificateLacksKeepsTheSites(t *testing.T) {
	root, cert, key := companyFiles(t, "one.example")
	s := newSite(t, 1, true, func(c *Config) { c.HTTPCert, c.HTTPKey = cert, key })
	for name, authority := range map[string]string{"one.example": root, "127.0.0.1": filepath.Join(s.authority.Folder(creds.AdminFolder), creds.AuthorityFile)} {
		conn, err := (&tls.Dialer{Config: &tls.Config{ServerName: name, RootCAs: trusting(authority)}}).DialContext(t.Context(), "tcp", s.configs[1].HTTP)
		testtool.Must(t, err)
		conn.Close()
	}
	for want, change := range map[string]func(*Config){
		"go together":        func(c *Config) { c.HTTPKey = "" },
		"need --credentials": func(c *Config) { c.Credentials = "" },
		"no such file":       func(c *Config) { c.HTTPCert += ".absent" },
	} {
		c := s.configs[1]
		change(&c)
		if _, err := secure(t.Context(), &c); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want %q, got %v", want, err)
		}
	}
}
