package creds

import (
	"errors"
	"os"
	"path/filepath"
)

// IssueThrowaway is Issue for a simulation's thousands of devices. It does not wait for the disk, so a crash may damage the folder.
func (s *Site) IssueThrowaway(device string) error {
	identity, err := s.identityFor(Party{Name: device, Device: true})
	if err != nil {
		return err
	}
	dir := s.Folder(device)
	if err := os.Mkdir(dir, 0o700); err != nil {
		return err
	}
	return errors.Join(
		os.WriteFile(filepath.Join(dir, identityFile), identity, 0o600),
		os.Link(filepath.Join(s.Folder(AdminFolder), AuthorityFile), filepath.Join(dir, AuthorityFile)),
		os.Link(filepath.Join(s.Folder(authorityFolder), revokedFile), filepath.Join(dir, revokedFile)),
	)
}
