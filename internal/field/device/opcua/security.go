package opcua

import (
	"crypto/rand"
	"crypto/rsa"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/gopcua/opcua"
	"github.com/gopcua/opcua/ua"
	"github.com/gopcua/opcua/uapolicy"
	"github.com/gopcua/opcua/uasc"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/transport/creds"
)

// strongPolicies leaves out those that the OPC Foundation has deprecated.
var strongPolicies = []string{ua.SecurityPolicyURIBasic256Sha256, ua.SecurityPolicyURIAes128Sha256RsaOaep, ua.SecurityPolicyURIAes256Sha256RsaPss}

// opcuaLogin is how to open a channel and a session.
type opcuaLogin struct {
	channel *uasc.Config
	// application must be the URI in the station's certificate.
	application    string
	token          *ua.UserTokenPolicy
	user, password string
}

// chooseLogin chooses among the server's endpoints. It never settles for less than the source asks.
func chooseLogin(offered []*ua.EndpointDescription, want source.Endpoint, dir string) (opcuaLogin, error) {
	login := opcuaLogin{channel: opcua.DefaultClientConfig(), application: "urn:bracket:station", user: want.User}
	i := slices.IndexFunc(offered, func(e *ua.EndpointDescription) bool {
		if want.Plain {
			return e.SecurityMode == ua.MessageSecurityModeNone
		}
		return e.SecurityMode == ua.MessageSecurityModeSignAndEncrypt && slices.Contains(strongPolicies, e.SecurityPolicyURI)
	})
	switch {
	case i < 0 && want.Plain:
		return login, errors.New("the server does not offer security=none")
	case i < 0:
		return login, errors.New("the server offers no strong encryption: turn that on, or write security=none")
	case !want.Plain:
		if err := login.encrypt(offered[i], want.Fingerprint, dir); err != nil {
			return login, err
		}
	}
	kind := ua.UserTokenTypeAnonymous
	if want.User != "" {
		password, err := creds.ReadPassword(filepath.Join(dir, want.User+".password"))
		if err != nil {
			return login, err
		}
		kind, login.password = ua.UserTokenTypeUserName, password
	}
	login.token = chooseToken(offered[i], kind)
	return login, nil
}

// chooseToken prefers a login that is encrypted as the channel is. If the server lists none of the kind, it gets to say so itself.
func chooseToken(endpoint *ua.EndpointDescription, kind ua.UserTokenType) *ua.UserTokenPolicy {
	chosen := &ua.UserTokenPolicy{PolicyID: "Anonymous"}
	for _, token := range endpoint.UserIdentityTokens {
		if token.TokenType != kind {
			continue
		}
		if chosen = token; token.SecurityPolicyURI == "" || token.SecurityPolicyURI == endpoint.SecurityPolicyURI {
			break
		}
	}
	return chosen
}

func (l *opcuaLogin) encrypt(endpoint *ua.EndpointDescription, fingerprint, dir string) error {
	key, own, err := opcuaIdentity(dir)
	if err != nil {
		return err
	}
	// The field may hold a chain. The device shows the fingerprint of the first certificate, which is its own.
	server, err := uapolicy.ParseCertificate(endpoint.ServerCertificate)
	if err != nil {
		return fmt.Errorf("the server's certificate: %w", err)
	}
	// gopcua encrypts to whatever certificate the server names, so this is the only check of who it is.
	if got := fmt.Sprintf("%x", sha256.Sum256(server.Raw)); got != fingerprint {
		return fmt.Errorf("the server's certificate is not trusted: compare it on the device, then write fingerprint=%s", got)
	}
	c := l.channel
	c.SecurityPolicyURI, c.SecurityMode = endpoint.SecurityPolicyURI, endpoint.SecurityMode
	c.LocalKey, c.Certificate = key, own.Raw
	c.RemoteCertificate, c.Thumbprint = server.Raw, uapolicy.Thumbprint(server.Raw)
	if len(own.URIs) > 0 {
		l.application = own.URIs[0].String()
	}
	return nil
}

const (
	opcuaIdentityFile = "station.pem"
	// opcuaCertificateFile has no key, and is in the form that servers import.
	opcuaCertificateFile = "station.der"
)

var identityMu sync.Mutex

// opcuaIdentity returns the station's OPC UA key and certificate, and makes them if it has none.
// They are apart from the site's credentials because OPC UA needs RSA.
func opcuaIdentity(dir string) (*rsa.PrivateKey, *x509.Certificate, error) {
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
	return key, pair.Leaf, nil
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
