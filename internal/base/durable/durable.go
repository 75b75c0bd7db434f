// Package durable changes files so that the change survives a loss of power.
//
// Syncing a file keeps its content. Its name is kept only once its folder has been synced too.
package durable

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// WriteFile replaces a file in one step. It keeps its permissions, and only its owner can read a new one.
// A symbolic link stays, and the file that it leads to is replaced.
func WriteFile(path string, content []byte) error {
	path, err := fileAt(path)
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path))); err != nil {
		return err
	}
	return SyncName(path)
}

// fileAt follows symbolic links to an ordinary file, which need not exist yet.
func fileAt(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() {
		return "", fmt.Errorf("%s is not an ordinary file", path)
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err // as for links that go round
	}
	// Nothing is cleaned before its links are followed, since ".." after one leads elsewhere.
	dir, name := filepath.Split(path)
	dir, err := filepath.EvalSymlinks(dir + ".")
	if err != nil {
		return "", err
	}
	path = filepath.Join(dir, name)
	if info, err := os.Lstat(path); errors.Is(err, fs.ErrNotExist) || err == nil && info.Mode().IsRegular() {
		return path, nil
	}
	target, err := os.Readlink(path)
	if err != nil {
		return "", err
	}
	if !filepath.IsAbs(target) {
		target = dir + string(filepath.Separator) + target
	}
	return fileAt(target)
}

// MkdirAll makes a folder and its missing parents. Only their owner can enter them.
func MkdirAll(dir string) error {
	dir = filepath.Clean(dir)
	if _, err := os.Stat(dir); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := MkdirAll(filepath.Dir(dir)); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return SyncName(dir)
}

// Remove deletes a file.
func Remove(path string) error {
	if err := os.Remove(path); err != nil {
		return err
	}
	return SyncName(path)
}

// SyncName syncs the folder that holds path, after path was made, renamed or removed.
func SyncName(path string) error {
	dir, err := os.Open(filepath.Dir(filepath.Clean(path)))
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}
