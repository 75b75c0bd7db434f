package creds

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"math/big"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/base/durable"
)

const (
	authorityFolder = "authority"
	lockFile        = "lock"
	// AdminFolder holds the first administrator's token, and the authority's certificate for clients.
	AdminFolder = "admin"
	// Go's TLS refuses a certificate message above 256 KiB.
	maxCertificateBytes = 250 << 10
)

// Site is the folder that holds a site's authority, and a folder to hand to each party.
type Site struct {
	dir       string
	authority *tls.Certificate
}

// Create makes a new site in dir, which must not exist, with an administrator's token and those parties.
func Create(dir string, parties ...Party) (*Site, error) {
	if err := durable.MkdirAll(filepath.Dir(filepath.Clean(dir))); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	s := &Site{dir: dir}
	if err := errors.Join(s.populate(parties), durable.SyncName(dir)); err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	return s, nil
}

func (s *Site) populate(parties []Party) error {
	identity, err := s.sign(&x509.Certificate{
		Subject:               pkix.Name{CommonName: api.SiteAuthorityPrefix + rand.Text()[:8]},
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	})
	if err != nil {
		return err
	}
	authority, err := tls.X509KeyPair(identity, identity)
	if err != nil {
		return err
	}
	s.authority = &authority
	if err := errors.Join(
		WriteFile(s.Folder(authorityFolder), identityFile, identity),
		s.publishRevoked(nil),
		s.Replace(AdminFolder),
	); err != nil {
		return err
	}
	for _, p := range parties {
		if err := s.Issue(p); err != nil {
			return err
		}
	}
	return nil
}

// OpenSite opens a site that Create made.
func OpenSite(dir string) (*Site, error) {
	authority, err := readIdentity(filepath.Join(dir, authorityFolder))
	if err != nil {
		return nil, fmt.Errorf("%s does not hold a site's authority: %w", dir, err)
	}
	return &Site{dir: dir, authority: &authority}, nil
}

// Folder returns the path of the named party's folder.
func (s *Site) Folder(name string) string { return filepath.Join(s.dir, name) }

// Parties lists the servers and field processes whose folders hold a certificate.
func (s *Site) Parties() ([]Party, error) {
	entries, err := os.ReadDir(s.dir)
	if err != nil {
		return nil, err
	}
	var parties []Party
	for _, entry := range entries {
		if !entry.IsDir() || entry.Name() == authorityFolder {
			continue
		}
		c, err := readCertificate(filepath.Join(s.Folder(entry.Name()), identityFile))
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		parties = append(parties, partyIn(c))
	}
	return parties, nil
}

// locked keeps other commands out during a change, since each reads the lists of revocations and writes them anew.
func (s *Site) locked(change func() error) error {
	lock := flock.New(filepath.Join(s.Folder(authorityFolder), lockFile))
	if err := lock.Lock(); err != nil {
		return err
	}
	return errors.Join(change(), lock.Unlock())
}

// Issue makes the folder of a new party, or finishes one that was begun.
func (s *Site) Issue(p Party) error {
	identity, err := s.identityFor(p)
	if err != nil {
		return err
	}
	return s.locked(func() error {
		switch had, err := s.certificateOf(p.Name); {
		case err == nil:
			return s.issueAgain(had, identity)
		case !errors.Is(err, errNoParty):
			return err // A certificate that is overwritten unread could never be revoked.
		}
		return s.writeFolder(p, identity)
	})
}

// Replace gives the named party a new key with the same rights, and revokes the old one.
// For AdminFolder it makes a new token.
func (s *Site) Replace(name string) error {
	return s.locked(func() error {
		if filepath.Clean(name) == AdminFolder {
			token := rand.Text()
			return errors.Join(WriteFile(s.Folder(AdminFolder), TokenFile, []byte(token+"\n")), s.publishTokenHash(TokenFingerprint(token)))
		}
		old, err := s.certificateOf(name)
		if err != nil {
			return err
		}
		return s.reissue(partyIn(old))
	})
}

// Reissue gives an existing party a new key with p's rights, and revokes the old one.
func (s *Site) Reissue(p Party) error {
	return s.locked(func() error { return s.reissue(p) })
}

func (s *Site) reissue(p Party) error {
	if _, err := s.certificateOf(p.Name); err != nil {
		return err
	}
	identity, err := s.identityFor(p)
	if err != nil {
		return err
	}
	// The folder may have the only record of the old serial number, so it is overwritten last.
	if err := s.revoke(p.Name); err != nil {
		return err
	}
	return s.writeFolder(p, identity)
}

// Revoke ends the named party's certificate, or for AdminFolder the token.
func (s *Site) Revoke(name string) error {
	return s.locked(func() error {
		if filepath.Clean(name) == AdminFolder {
			if err := s.publishTokenHash(""); err != nil {
				return err
			}
			return removeFiles(filepath.Join(s.Folder(name), TokenFile))
		}
		if err := s.revoke(name); err != nil {
			return err
		}
		files := s.certificateFiles(name)
		return removeFiles(files[:]...)
	})
}

func removeFiles(paths ...string) error {
	for _, path := range paths {
		if err := durable.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (s *Site) identityFor(p Party) ([]byte, error) {
	template, err := p.template()
	if err != nil {
		return nil, err
	}
	identity, err := s.sign(template)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", p.Name, err)
	}
	return identity, nil
}

func (s *Site) writeFolder(p Party, identity []byte) error {
	// The record comes first, so that no key exists that cannot be revoked. It holds the key until the folder does.
	if err := s.writeRecord(p.Name, identity); err != nil {
		return err
	}
	shared := []string{revokedFile}
	if p.Server {
		shared = append(shared, tokenHashFile)
	}
	dir := s.Folder(p.Name)
	for _, name := range shared {
		content, err := os.ReadFile(filepath.Join(s.Folder(authorityFolder), name))
		if err != nil {
			return err
		}
		if err := WriteFile(dir, name, content); err != nil {
			return err
		}
	}
	if err := errors.Join(s.writeAuthority(p.Name), WriteFile(dir, identityFile, identity)); err != nil {
		return err
	}
	return s.record(p.Name)
}

// sign returns an identity file with a new key. A site's first certificate signs itself.
func (s *Site) sign(template *x509.Certificate) ([]byte, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	identity, certificate, err := Sign(template, key, s.authority)
	if len(certificate) > maxCertificateBytes {
		return nil, fmt.Errorf("%d stations do not fit one certificate: give the process no list, and use `bracket process assign`", len(template.URIs))
	}
	return identity, err
}

func (s *Site) revoke(name string) error {
	certificates, err := s.certificatesOf(name)
	if err != nil {
		return err
	}
	list, err := readRevoked(s.Folder(authorityFolder), s.authority.Leaf)
	if err != nil {
		return err
	}
	entries := list.RevokedCertificateEntries
	for _, c := range certificates {
		entries = append(entries, x509.RevocationListEntry{SerialNumber: c.SerialNumber, RevocationTime: time.Now()})
	}
	return s.publishRevoked(entries)
}

func (s *Site) publishRevoked(entries []x509.RevocationListEntry) error {
	key, ok := s.authority.PrivateKey.(*ecdsa.PrivateKey)
	if !ok {
		return errors.New("the authority's key is not an ECDSA key")
	}
	list, err := x509.CreateRevocationList(rand.Reader, &x509.RevocationList{
		Number:                    big.NewInt(int64(len(entries))),
		RevokedCertificateEntries: entries,
		ThisUpdate:                validFrom,
		NextUpdate:                validUntil,
	}, s.authority.Leaf, key)
	if err != nil {
		return err
	}
	parties, err := s.Parties()
	err = errors.Join(err, s.publish(revokedFile, encodePEM("X509 CRL", list), false), s.writeAuthority(AdminFolder))
	for _, p := range parties {
		err = errors.Join(err, s.writeAuthority(p.Name))
	}
	return err
}

// writeAuthority puts the revocation list in ca.pem too, since that is the one file which a client is given.
func (s *Site) writeAuthority(folder string) error {
	list, err := os.ReadFile(filepath.Join(s.Folder(authorityFolder), revokedFile))
	if err != nil {
		return err
	}
	authority := encodePEM("CERTIFICATE", s.authority.Leaf.Raw)
	if folder == AdminFolder {
		err = WriteFile(s.Folder(folder), bareAuthorityFile, authority)
	}
	return errors.Join(err, WriteFile(s.Folder(folder), AuthorityFile, append(authority, list...)))
}

func (s *Site) publishTokenHash(hash string) error {
	earlier, err := readTokenHashes(s.Folder(authorityFolder))
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	return s.publish(tokenHashFile, earlier.replacedBy(hash), true)
}

// publish writes a file to the authority's folder, and copies it to the parties' folders.
func (s *Site) publish(name string, content []byte, serversOnly bool) error {
	parties, err := s.Parties()
	if err != nil {
		return err
	}
	err = WriteFile(s.Folder(authorityFolder), name, content)
	for _, p := range parties {
		if p.Server || !serversOnly {
			err = errors.Join(err, WriteFile(s.Folder(p.Name), name, content))
		}
	}
	return err
}
