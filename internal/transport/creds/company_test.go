package creds

import (
	"bytes"
	"context"
	"crypto/tls"
	"log"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

func writePair(t *testing.T, dir string, chain, key []byte) (certFile, keyFile string) {
	t.Helper()
	certFile, keyFile = filepath.Join(dir, "http.crt"), filepath.Join(dir, "http.key")
	testtool.Must(t, os.WriteFile(certFile, chain, 0o600))
	testtool.Must(t, os.WriteFile(keyFile, key, 0o600))
	return certFile, keyFile
}

func TestCompanyCertificateIsReadAsPeopleSaveIt(t *testing.T) {
	company := testtool.NewCompany()
	chain, key := company.Issue("one", "one.example")
	nameless, namelessKey := company.Issue("one.example")
	asWindows := func(text []byte) []byte {
		return append([]byte("\ufeff"), bytes.ReplaceAll(text, []byte("\n"), []byte("\r\n"))...)
	}
	for name, c := range map[string]struct {
		chain, key []byte
		want       string
	}{
		"from Windows":      {asWindows(chain), asWindows(key), ""},
		"in one file":       {slices.Concat(key, chain), slices.Concat(key, chain), ""},
		"out of a PFX":      {append([]byte("Bag Attributes\n    localKeyID: 01\n"), chain...), key, ""},
		"DER":               {[]byte{0x30, 0x82, 1, 0}, key, "not a PEM file"},
		"cut in the chain":  {chain[:len(chain)-100], key, "cut short"},
		"another key":       {chain, namelessKey, "does not match"},
		"root first":        {slices.Concat(company.Root, chain), key, "must begin with the certificate of the key"},
		"swapped":           {key, chain, "switched"},
		"with a passphrase": {chain, bytes.ReplaceAll(key, []byte("PRIVATE"), []byte("ENCRYPTED PRIVATE")), "passphrase"},
		"only a subject":    {nameless, namelessKey, "no subject alternative name"},
	} {
		pair, err := readPair(writePair(t, t.TempDir(), c.chain, c.key))
		if c.want == "" && (err != nil || len(pair.Certificate) != 2) || c.want != "" && (err == nil || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%s: got %d certificates, and %v", name, len(pair.Certificate), err)
		}
	}
}

func TestRenewalTakesEffectOnlyOnceThePairIsWhole(t *testing.T) {
	var logged bytes.Buffer
	log.SetOutput(&logged)
	defer log.SetOutput(os.Stderr)
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		dir, company := t.TempDir(), testtool.NewCompany()
		oldChain, oldKey := company.Issue("old", "old.example")
		chain, key := company.Issue("new", "new.example")
		certFile, keyFile := writePair(t, dir, oldChain, oldKey)
		c := testtool.MustGet(OpenCompany(ctx, certFile, keyFile))
		for i, step := range [][2][]byte{{nil, oldKey}, {chain, oldKey}, {chain[:len(chain)-50], key}, {chain, key}} {
			writePair(t, dir, step[0], step[1])
			time.Sleep(3 * reloadEvery)
			synctest.Wait()
			if whole := i == 3; c.Covers("new.example") != whole || c.Covers("old.example") == whole {
				t.Errorf("after step %d the certificate is for %v", i, c.current.Load().Leaf.DNSNames)
			}
		}
	})
	if text := logged.String(); strings.Count(text, "keeping the previous") != 3 || strings.Count(text, "took a certificate") != 2 {
		t.Errorf("want each fault and each certificate logged once, got\n%s", text)
	}
}

func TestClientOfTheSiteIsShownItsCertificateThroughAForwardedAddress(t *testing.T) {
	const forwarded = "192.0.2.1"
	pairFor := func(name, host string) (certFile, keyFile string) {
		chain, key := testtool.NewCompany().Issue(name, host)
		return writePair(t, t.TempDir(), chain, key)
	}
	own := testtool.MustGet(readPair(pairFor("site", forwarded)))
	certFile, keyFile := pairFor("company", "127.0.0.1")
	both := testtool.MustGet(OpenCompany(t.Context(), certFile, keyFile)).Beside(&tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		return &tls.Config{Certificates: []tls.Certificate{own}}, nil
	}})
	for want, offered := range map[string][]string{"site": {"h2", api.SiteTrustProtocol}, "company": {"h2"}} {
		config := testtool.MustGet(both.GetConfigForClient(&tls.ClientHelloInfo{Conn: onLoopback{}, SupportedProtos: offered}))
		if got := config.Certificates[0].Leaf.Subject.CommonName; got != want {
			t.Errorf("a client that offers %v is shown the %s's", offered, got)
		}
	}
}

type onLoopback struct{ net.Conn }

func (onLoopback) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }
