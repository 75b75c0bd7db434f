package creds

import (
	"crypto"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"time"
)

// The end is RFC 5280's date for "no expiry". The start allows for a device that boots with its clock at zero.
var (
	validFrom  = time.Date(1969, 1, 1, 0, 0, 0, 0, time.UTC)
	validUntil = time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC)
)

// Sign certifies key for ever, by the authority or, if that is nil, by key itself.
// It returns a PEM file of the certificate and the key, and the certificate alone in DER.
func Sign(template *x509.Certificate, key crypto.Signer, authority *tls.Certificate) (identity, certificate []byte, err error) {
	template.NotBefore, template.NotAfter = validFrom, validUntil
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	certificate, err = x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return nil, nil, err
	}
	private, err := x509.MarshalPKCS8PrivateKey(key)
	return append(encodePEM("CERTIFICATE", certificate), encodePEM("PRIVATE KEY", private)...), certificate, err
}
