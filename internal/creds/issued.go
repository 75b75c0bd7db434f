package creds

import (
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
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
	files := s.certificateFiles(name)
	c, err := readCertificate(files[0])
	if err != nil {
		return err
	}
	return WriteFile(filepath.Dir(files[1]), filepath.Base(files[1]), encodePEM("CERTIFICATE", c.Raw))
}
