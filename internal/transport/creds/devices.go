package creds

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"

	"github.com/pion/dtls/v3"
)

// deviceUsage is not one that TLS accepts, so no server of any release takes a device's key for a field process's.
const deviceUsage = x509.ExtKeyUsageIPSECEndSystem

// The first suite has the shortest tag, and is the one that small devices have.
var suites = dtls.WithCipherSuites(dtls.TLS_ECDHE_ECDSA_WITH_AES_128_CCM_8, dtls.TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256)

func isDevice(c *x509.Certificate) bool { return slices.Contains(c.ExtKeyUsage, deviceUsage) }

// ForDevices returns the settings for a field process's end of the sensor link. They stay current, so call it once.
func (i *Identity) ForDevices() []dtls.ServerOption {
	return []dtls.ServerOption{
		suites,
		dtls.WithGetCertificate(func(*dtls.ClientHelloInfo) (*tls.Certificate, error) { return &i.current.Load().certificate, nil }),
		dtls.WithClientAuth(dtls.RequireAnyClientCert), i.verifying("a device", func(p Party) bool { return p.Device }),
	}
}

// AsDevice returns the settings for one connection from a device to any of the site's field processes.
func (i *Identity) AsDevice() []dtls.ClientOption {
	return []dtls.ClientOption{
		suites, dtls.WithConnectionIDGenerator(dtls.OnlySendCIDGenerator()), dtls.WithCertificates(i.current.Load().certificate),
		// A field process's certificate names no host and is not a TLS server's, so only our own check can pass it.
		dtls.WithInsecureSkipVerify(true), i.verifying("a field process", func(p Party) bool { return len(p.Stations) > 0 || p.Assigned }),
	}
}

func (i *Identity) verifying(role string, has func(Party) bool) dtls.Option {
	return dtls.WithVerifyPeerCertificate(func(chain [][]byte, _ [][]*x509.Certificate) error {
		if len(chain) == 0 {
			return errors.New("the other end has no certificate")
		}
		f := i.current.Load()
		switch leaf, err := x509.ParseCertificate(chain[0]); {
		case err != nil:
			return err
		case leaf.CheckSignatureFrom(f.authority) != nil:
			return fmt.Errorf("the certificate of %.64q is not from this site's authority", leaf.Subject.CommonName)
		case f.revoked.hold(leaf):
			return fmt.Errorf("the certificate of %s is revoked", leaf.Subject.CommonName)
		case !has(partyIn(leaf)):
			return fmt.Errorf("%s is not %s", leaf.Subject.CommonName, role)
		}
		return nil
	})
}

// PeerOf returns the other end of a connection whose handshake has ended, and the fingerprint of its certificate.
func PeerOf(conn *dtls.Conn) (name, fingerprint string, err error) {
	state, _ := conn.ConnectionState()
	if len(state.PeerCertificates) == 0 {
		return "", "", errors.New("the other end has no certificate")
	}
	leaf, err := x509.ParseCertificate(state.PeerCertificates[0])
	if err != nil {
		return "", "", err
	}
	return leaf.Subject.CommonName, fingerprintOf(leaf.SerialNumber), nil
}
