package mqttsocket

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"os"
	"path/filepath"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/transport/creds"
)

// secrets is read anew for each connection. Each host has its own folder, so no edit of the inventory can send a password to another.
type secrets struct {
	authorityPath, identityPath string
	// tls is nil for a plain connection.
	tls      *tls.Config
	password string
}

func readSecrets(deviceDir string, of source.Broker) (*secrets, error) {
	if of.Plain {
		return &secrets{}, nil
	}
	host, _, _ := net.SplitHostPort(of.Address)
	dir := filepath.Join(deviceDir, "mqtt", host)
	s := &secrets{authorityPath: filepath.Join(dir, "ca.pem"), identityPath: filepath.Join(dir, "client.pem"), tls: &tls.Config{ServerName: host}}
	err := errors.Join(ifPresent(s.authorityPath, s.trust), ifPresent(s.identityPath, s.identify))
	if err != nil || of.User == "" {
		return s, err
	}
	path := filepath.Join(dir, of.User+".password")
	if s.password, err = creds.ReadPassword(path); len(s.password) > math.MaxUint16 {
		err = fmt.Errorf("%s is too long for a password", path)
	}
	return s, err
}

func ifPresent(path string, use func([]byte) error) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	// An editor may have put a byte-order mark before each file that was joined into this one.
	if err := use(bytes.ReplaceAll(text, []byte("\ufeff"), nil)); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

func (s *secrets) trust(text []byte) error {
	if s.tls.RootCAs = x509.NewCertPool(); !s.tls.RootCAs.AppendCertsFromPEM(text) {
		return errors.New("it holds no certificate in PEM form")
	}
	return nil
}

func (s *secrets) identify(text []byte) error {
	if bytes.Contains(text, []byte("ENCRYPTED")) {
		return errors.New("its key is encrypted; take the passphrase off with openssl pkey")
	}
	pair, err := tls.X509KeyPair(text, text)
	s.tls.Certificates = []tls.Certificate{pair}
	return err
}

func (s *secrets) explain(handshake error) error {
	if errors.As(handshake, new(x509.UnknownAuthorityError)) {
		return fmt.Errorf("the broker's certificate is not trusted; put that of its authority in %s", s.authorityPath)
	} else if errors.As(handshake, new(*tls.CertificateVerificationError)) {
		return handshake
	}
	return fmt.Errorf("TLS failed: %w; if this port has no TLS, the source needs security=none", handshake)
}

// adviceOnSilence is for a broker that ends a connection without a word.
func (s *secrets) adviceOnSilence() string {
	if s.tls == nil {
		return "if this port needs TLS, take security=none out of the source"
	}
	return "if the broker wants a client's certificate, put it and its key in " + s.identityPath
}
