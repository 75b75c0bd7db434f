package cluster

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"

	"halden.example/bracket/internal/durable"
)

// promisePrefix begins the name of an empty file, which goes on with a generation. A full disk still takes a name.
const promisePrefix = "promised-"

func isFull(err error) bool {
	// bbolt gives some causes only as text.
	for _, full := range []error{syscall.ENOSPC, syscall.EDQUOT, syscall.EFBIG} {
		if err != nil && strings.Contains(err.Error(), full.Error()) {
			return true
		}
	}
	return false
}

// promisedByName returns zero if no promise has had to be kept that way.
func (d *fileDisk) promisedByName() (generation uint64) {
	for _, name := range must(fs.Glob(os.DirFS(filepath.Dir(d.path)), promisePrefix+"*")) {
		named, _ := strconv.ParseUint(strings.TrimPrefix(name, promisePrefix), 10, 64)
		generation = max(generation, named)
	}
	return generation
}

// doWithout reports whether writes that the log has no room for may be acknowledged all the same.
func (d *fileDisk) doWithout(writes []Write) bool {
	promised, can := d.stored.canDoWithout(writes)
	if !can || !isFull(*d.fault.Load()) {
		return false
	}
	if promised > d.stored.promised {
		if d.promiseByName(promised) != nil {
			return false
		}
		d.stored.promised = promised
	}
	return true
}

func (d *fileDisk) promiseByName(generation uint64) error {
	nameOf := func(generation uint64) string {
		return filepath.Join(filepath.Dir(d.path), fmt.Sprint(promisePrefix, generation))
	}
	err := os.Rename(nameOf(d.promisedByName()), nameOf(generation))
	if errors.Is(err, fs.ErrNotExist) {
		err = os.WriteFile(nameOf(generation), nil, fileMode)
	}
	return errors.Join(err, durable.SyncName(d.path))
}
