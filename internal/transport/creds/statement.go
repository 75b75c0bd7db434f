package creds

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"fmt"
)

// statementPrefix keeps a statement's signature from being of use in any other protocol.
const statementPrefix = "Bracket statement\x00"

// SignStatement lets any server of the site check, whoever has carried it, that this party made a statement. The signer is its certificate.
func (i *Identity) SignStatement(statement []byte) (signature, signer []byte, err error) {
	c := i.current.Load().certificate
	signature, err = crypto.SignMessage(c.PrivateKey.(crypto.Signer), rand.Reader, append([]byte(statementPrefix), statement...), crypto.SHA256)
	return signature, c.Leaf.Raw, err
}

// CheckStatement returns nil if a server of this site signed the statement, and is not revoked.
func (i *Identity) CheckStatement(statement, signature, signer []byte) error {
	f := i.current.Load()
	c, err := x509.ParseCertificate(signer)
	if err != nil {
		return err
	}
	if err := c.CheckSignatureFrom(f.authority); err != nil {
		return fmt.Errorf("its signer is not of this site: %w", err)
	}
	if !isServer(c) || f.revoked.hold(c) {
		return fmt.Errorf("its signer, %s, is revoked or is no server", c.Subject.CommonName)
	}
	return c.CheckSignature(x509.ECDSAWithSHA256, append([]byte(statementPrefix), statement...), signature)
}
