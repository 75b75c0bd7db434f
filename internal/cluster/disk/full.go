package disk

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"halden.example/bracket/internal/base/durable"
)

// A note is kept in the name of an empty file, since a full disk can still rename that.
const (
	notePrefix = "promised-"
	noteName   = notePrefix + "%d-%d-%d" // Earlier releases left out the last number.
)

func isFull(err error) bool {
	// bbolt gives some causes only as text.
	for _, full := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG} {
		if err != nil && strings.Contains(err.Error(), full.Error()) {
			return true
		}
	}
	return false
}

func (d *File) notePaths() (paths []string) {
	dir := filepath.Dir(d.path)
	for _, name := range must(fs.Glob(os.DirFS(dir), notePrefix+"*")) {
		paths = append(paths, filepath.Join(dir, name))
	}
	return paths
}

// namedNote is zero if the log has all that the disk must remember.
func (d *File) namedNote() note {
	var all Stored
	for _, path := range d.notePaths() {
		var n note
		_, _ = fmt.Sscanf(filepath.Base(path), noteName, &n.promised, &n.reached, &n.term)
		all.take(n)
	}
	return note{all.Promised, all.Reached, all.ReachedTerm}
}

// doWithout reports whether writes that the log has no room for may be acknowledged all the same.
func (d *File) doWithout(writes []Write) bool {
	n, can := d.stored.canDoWithout(writes)
	if !can || !isFull(*d.fault.Load()) {
		return false
	}
	for _, w := range writes {
		if w.Snapshot != nil && w.Snapshot != d.forgone && d.BeforeDoingWithout != nil {
			if d.BeforeDoingWithout(d.stored.Clone(), Stored{Snapshot: w.Snapshot}) != nil {
				return false
			}
			d.forgone = w.Snapshot
		}
	}
	d.stored.take(n)
	return d.keepNote(note{d.stored.Promised, d.stored.Reached, d.stored.ReachedTerm}) == nil
}

// keepNote replaces the last. The zero note follows each write of the whole log, since a full disk may not take even an empty new file.
func (d *File) keepNote(n note) (err error) {
	path, earlier := filepath.Join(filepath.Dir(d.path), fmt.Sprintf(noteName, n.promised, n.reached, n.term)), d.notePaths()
	if len(earlier) == 0 {
		err = os.WriteFile(path, nil, fileMode)
	} else if n == (note{}) && slices.Equal(earlier, []string{path}) {
		return nil
	}
	for _, old := range earlier {
		err = errors.Join(err, os.Rename(old, path))
	}
	return errors.Join(err, durable.SyncName(path))
}
