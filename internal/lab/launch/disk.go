package launch

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"halden.example/bracket/internal/lab/workload"
)

const copyAttempts = 20

// copyDisks copies one server's disk, or every server's if the victim is not known yet.
func (s *System) copyDisks(victim int, into string) error {
	for _, v := range s.servers {
		if victim < 1 || victim == v.number {
			if err := copyLive(v.disk(), filepath.Join(into, v.name())); err != nil {
				return err
			}
		}
	}
	return nil
}

// copyLive copies a disk that is in use, since pausing its server would be a fault of its own.
// It tries again if files came or went meanwhile. The log is seldom written, and a torn copy counts as a damaged disk.
func copyLive(from, to string) (err error) {
	for range copyAttempts {
		before := fileNames(from)
		err = errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)))
		if err == nil && slices.Equal(before, fileNames(from)) {
			return nil
		}
	}
	return errors.Join(fmt.Errorf("%s could not be copied whole in %d attempts", from, copyAttempts), err)
}

func fileNames(dir string) (names []string) {
	_ = filepath.WalkDir(dir, func(path string, _ fs.DirEntry, _ error) error {
		names = append(names, path)
		return nil
	})
	return names
}

// damageDisk does to a killed server's disk what the kind of fault does, if anything.
func (v *server) damageDisk(kind workload.Kind, copies string) error {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch kind {
	case workload.Wipe:
		return errors.Join(os.RemoveAll(v.disk()), os.Mkdir(v.disk(), 0o700))
	case workload.Rewind:
		return errors.Join(os.RemoveAll(v.disk()), os.Rename(filepath.Join(copies, v.name()), v.disk()))
	default:
		return nil
	}
}
