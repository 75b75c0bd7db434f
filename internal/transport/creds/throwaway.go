package creds

import (
	"context"
	"errors"
	"os"
	"path/filepath"
)

// CreateThrowaway is Create for a simulation's thousands of devices. Their folders are not synced, and their certificates
// are not recorded for a later revocation. So it makes its own authority, and can never add them to a real site.
func CreateThrowaway(ctx context.Context, dir string, field Party, devices []string) error {
	s, err := Create(dir, field)
	for i := 0; err == nil && i < len(devices); i++ {
		err = errors.Join(ctx.Err(), s.issueThrowaway(devices[i]))
	}
	return err
}

func (s *Site) issueThrowaway(device string) error {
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
