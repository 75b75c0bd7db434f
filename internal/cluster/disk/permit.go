package disk

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"halden.example/bracket/internal/base/durable"
)

// Permit is an operator's leave to do one thing, once. It is an empty file beside the log's folder, which is deleted as it is used.
// A flag or a credential would still be there when the folder has been lost.
type Permit string

// The permits.
const (
	MayFound    Permit = "may-found"
	MayRollBack Permit = "may-roll-back"
)

// noLogMarker is in the log's folder while the log is empty. A running server keeps the log itself locked.
const noLogMarker = "empty"

// ErrHasLog refuses a permit to found.
var ErrHasLog = errors.New("holds a cluster's log already, and needs no founding")

// Path takes the log's folder.
func (p Permit) Path(dir string) string { return filepath.Join(filepath.Dir(dir), string(p)) }

// Given reports whether the permit is there to be used.
func (p Permit) Given(dir string) bool { return exists(p.Path(dir)) }

// Spend does nothing if it is not.
func (p Permit) Spend(dir string) error { return removeIfThere(p.Path(dir)) }

// LogDir is the log's folder, within a server's own folder.
func LogDir(data string) string { return filepath.Join(data, "raft") }

// PermitFounding lets the server that has this folder found one new cluster. That server may be running.
func PermitFounding(data string) error {
	dir := LogDir(data)
	if has, err := hasLog(dir); has || err != nil {
		return cmp.Or(err, fmt.Errorf("%s %w", data, ErrHasLog))
	}
	if err := durable.MkdirAll(data); err != nil {
		return err
	}
	return durable.WriteFile(MayFound.Path(dir), nil)
}

// PermitRollback lets the server that has this folder accept one rollback. That server may be running.
func PermitRollback(data string) error {
	dir := LogDir(data)
	if has, err := hasLog(dir); !has {
		return cmp.Or(err, fmt.Errorf("%s holds no cluster's log: put the folder back first", data))
	}
	return durable.WriteFile(MayRollBack.Path(dir), nil)
}

func hasLog(dir string) (bool, error) {
	_, err := os.Stat(filepath.Join(dir, LogName))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil && !exists(filepath.Join(dir, noLogMarker)), err
}

// markLog precedes each new log file. So the permit to found is gone before a cluster's log is on this disk, whoever founded it.
func (d *File) markLog() error {
	dir := filepath.Dir(d.path)
	if d.stored.Snapshot == nil {
		return os.WriteFile(filepath.Join(dir, noLogMarker), nil, fileMode)
	}
	return errors.Join(removeIfThere(filepath.Join(dir, noLogMarker)), MayFound.Spend(dir))
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func removeIfThere(path string) error {
	if err := durable.Remove(path); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
