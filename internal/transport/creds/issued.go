package creds

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
)

// issuedFolder, in the authority's, has each party's certificate without its key. So a party can be revoked when its own folder has been moved away.
const issuedFolder = "issued"

var errNoParty = errors.New("has no server or field process")

// certificateFiles returns the party's own file, and the authority's record.
func (s *Site) certificateFiles(name string) [2]string {
	return [2]string{filepath.Join(s.Folder(name), identityFile), filepath.Join(s.Folder(authorityFolder), issuedFolder, filepath.Clean(name)+".pem")}
}

// certificatesOf returns two if the party's folder is an older copy. It takes a name as a shell completes it, but no path that leads elsewhere.
func (s *Site) certificatesOf(name string) (all []*x509.Certificate, err error) {
	for _, path := range s.certificateFiles(name) {
		switch c, err := readCertificate(path); {
		case !folderName.MatchString(filepath.Clean(name)) || errors.Is(err, os.ErrNotExist):
		case err != nil:
			return nil, err
		case !c.IsCA && !slices.ContainsFunc(all, c.Equal):
			all = append(all, c)
		}
	}
	if all == nil {
		return nil, fmt.Errorf("%s %w named %q", s.dir, errNoParty, name)
	}
	return all, nil
}

func (s *Site) certificateOf(name string) (*x509.Certificate, error) {
	all, err := s.certificatesOf(name)
	if err != nil {
		return nil, err
	}
	return all[len(all)-1], nil
}

func (s *Site) record(name string) error {
	c, err := readCertificate(s.certificateFiles(name)[0])
	if err != nil {
		return err
	}
	return s.writeRecord(name, encodePEM("CERTIFICATE", c.Raw))
}

func (s *Site) writeRecord(name string, content []byte) error {
	path := s.certificateFiles(name)[1]
	return WriteFile(filepath.Dir(path), filepath.Base(path), content)
}

// ErrIssued refuses a party that has just what was asked for.
var ErrIssued = errors.New("already has credentials with those rights: replace or revoke them if it needs new ones")

// issueAgain finishes the folder of a party whose issue was interrupted, and otherwise refuses.
func (s *Site) issueAgain(had *x509.Certificate, wanted []byte) error {
	p := partyIn(had)
	if next, err := tls.X509KeyPair(wanted, wanted); err != nil || !reflect.DeepEqual(p, partyIn(next.Leaf)) {
		return fmt.Errorf("%s already has credentials: replace or revoke them", p.Name)
	}
	begun, _ := os.ReadFile(s.certificateFiles(p.Name)[1]) // An earlier release kept no record.
	if _, err := tls.X509KeyPair(begun, begun); err != nil {
		return fmt.Errorf("%s %w", p.Name, ErrIssued)
	}
	return s.writeFolder(p, begun)
}

// Holders lists all who have a live key, even if their folders have been moved away.
func (s *Site) Holders() ([]Party, error) {
	parties, err := s.Parties()
	dir := filepath.Join(s.Folder(authorityFolder), issuedFolder)
	records, _ := fs.Glob(os.DirFS(dir), "*.pem") // The pattern is sound.
	for _, record := range records {
		c, unreadable := readCertificate(filepath.Join(dir, record))
		if err = errors.Join(err, unreadable); unreadable == nil {
			parties = append(parties, partyIn(c))
		}
	}
	slices.SortStableFunc(parties, func(a, b Party) int { return strings.Compare(a.Name, b.Name) })
	return slices.CompactFunc(parties, func(a, b Party) bool { return a.Name == b.Name }), err
}
