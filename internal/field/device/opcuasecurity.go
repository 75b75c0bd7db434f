package device

import (
	"context"
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/creds"
	"halden.example/bracket/internal/inventory/source"
)

// strongPolicies leaves out those that the OPC Foundation has deprecated.
var strongPolicies = []string{ua.SecurityPolicyURIBasic256Sha256, ua.SecurityPolicyURIAes128Sha256RsaOaep, ua.SecurityPolicyURIAes256Sha256RsaPss}

// opcuaSecurity chooses among the server's endpoints. It never settles for less than the source asks.
func opcuaSecurity(ctx context.Context, want source.Endpoint, dir string) ([]opcua.Option, error) {
	offered, err := opcua.GetEndpoints(ctx, want.URL)
	if err != nil {
		return nil, err
	}
	if want.Plain {
		i := slices.IndexFunc(offered, func(e *ua.EndpointDescription) bool { return e.SecurityMode == ua.MessageSecurityModeNone })
		if i < 0 {
			return nil, errors.New("the server does not offer security=none")
		}
		return []opcua.Option{opcua.SecurityFromEndpoint(offered[i], ua.UserTokenTypeAnonymous)}, nil
	}
	i := slices.IndexFunc(offered, func(e *ua.EndpointDescription) bool {
		return e.SecurityMode == ua.MessageSecurityModeSignAndEncrypt && slices.Contains(strongPolicies, e.SecurityPolicyURI)
	})
	if i < 0 {
		return nil, errors.New("the server offers no strong encryption: turn that on, or write security=none")
	}
	key, certificate, err := opcuaIdentity(dir)
	if err != nil {
		return nil, err
	}
	// gopcua encrypts to whatever certificate the server names, so this is the only check of who it is.
	sum := sha256.Sum256(offered[i].ServerCertificate)
	if got := hex.EncodeToString(sum[:]); got != want.Fingerprint {
		return nil, fmt.Errorf("the server's certificate is not trusted: compare it on the device, then write fingerprint=%s", got)
	}
	options := []opcua.Option{opcua.PrivateKey(key), opcua.Certificate(certificate)}
	if want.User == "" {
		return append(options, opcua.SecurityFromEndpoint(offered[i], ua.UserTokenTypeAnonymous)), nil
	}
	password, err := os.ReadFile(filepath.Join(dir, want.User+".password"))
	return append(options, opcua.AuthUsername(want.User, strings.TrimRight(string(password), "\r\n")),
		opcua.SecurityFromEndpoint(offered[i], ua.UserTokenTypeUserName)), err
}

const (
	opcuaIdentityFile = "station.pem"
	// opcuaCertificateFile has no key, and is in the form that servers import.
	opcuaCertificateFile = "station.der"
)

var identityMu sync.Mutex

// opcuaIdentity returns the station's OPC UA key and certificate, and makes them if it has none.
// They are apart from the site's credentials because OPC UA needs RSA.
func opcuaIdentity(dir string) (*rsa.PrivateKey, []byte, error) {
	identityMu.Lock()
	defer identityMu.Unlock()
	path := filepath.Join(dir, opcuaIdentityFile)
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		if err := createOPCUAIdentity(dir); err != nil {
			return nil, nil, err
		}
	}
	pair, err := tls.LoadX509KeyPair(path, path)
	if err != nil {
		return nil, nil, fmt.Errorf("%s: %w", path, err)
	}
	key, ok := pair.PrivateKey.(*rsa.PrivateKey)
	if !ok {
		return nil, nil, fmt.Errorf("%s does not hold an RSA key", path)
	}
	return key, pair.Leaf.Raw, nil
}

func createOPCUAIdentity(dir string) error {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	if err != nil {
		return err
	}
	host, err := os.Hostname()
	if err != nil {
		return err
	}
	identity, certificate, err := creds.Sign(&x509.Certificate{
		Subject:  pkix.Name{CommonName: "Bracket station on " + host},
		DNSNames: []string{host},
		URIs:     []*url.URL{{Scheme: "urn", Opaque: host + ":bracket:station"}},
		KeyUsage: x509.KeyUsageDigitalSignature | x509.KeyUsageContentCommitment |
			x509.KeyUsageKeyEncipherment | x509.KeyUsageDataEncipherment | x509.KeyUsageCertSign,
		ExtKeyUsage:           []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		BasicConstraintsValid: true,
	}, key, nil)
	if err != nil {
		return err
	}
	return errors.Join(creds.WriteFile(dir, opcuaCertificateFile, certificate), creds.WriteFile(dir, opcuaIdentityFile, identity))
}
