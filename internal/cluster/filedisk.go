package cluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"

	"go.etcd.io/bbolt"

	"halden.example/bracket/internal/durable"
	"halden.example/bracket/internal/mailbox"
)

const (
	logFileName = "log.db"
	fileMode    = 0o600
)

// fileDisk is the real Disk: one log file, written by one goroutine that syncs all waiting writes
// together. Each start and each snapshot replaces the file, so it shrinks, and no damage lingers.
type fileDisk struct {
	path    string
	server  int
	db      *bbolt.DB
	stored  Stored
	queue   *mailbox.Box[queuedWrite]
	written uint64
	durable atomic.Uint64
}

// queuedWrite has its number among all the disk's writes.
type queuedWrite struct {
	Write
	number uint64
}

func openFileDisk(dir string, server int, log *slog.Logger) (*fileDisk, error) {
	d := &fileDisk{path: filepath.Join(dir, logFileName), server: server, queue: mailbox.New[queuedWrite]()}
	err := durable.MkdirAll(dir)
	if err == nil {
		d.stored, err = readLogFile(d.path, server)
	}
	if errors.Is(err, errCorrupt) {
		log.Warn("starting with an empty log, to catch up from the other servers", "cause", err, "kept_as", d.path+".corrupt")
		err = os.Rename(d.path, d.path+".corrupt")
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		err = d.replaceFile()
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", d.path, errors.Join(err, d.close()))
	}
	return d, nil
}

// isSystemError tells a failure to reach a file from a fault in its contents.
func isSystemError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.EBADF // bbolt tries to write to an empty file.
}

func (d *fileDisk) Load() Stored    { return d.stored.clone() }
func (d *fileDisk) Durable() uint64 { return d.durable.Load() }

// Write drops the waiting writes that a snapshot replaces, so a disk that hangs holds up no more than one log.
func (d *fileDisk) Write(w Write) {
	if w.snapshot != nil {
		for _, replaced := range d.queue.Take() {
			w.promised, w.keepOld = max(w.promised, replaced.promises()), w.keepOld || replaced.keepOld
		}
	}
	d.written++
	d.queue.Put(queuedWrite{w, d.written})
}

// run stores writes until ctx ends or one fails. It calls synced after each batch.
func (d *fileDisk) run(ctx context.Context, synced func()) error {
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-d.queue.Ready():
		}
		var writes []Write
		var last uint64
		for _, queued := range d.queue.Take() {
			writes, last = append(writes, queued.Write), queued.number
		}
		if len(writes) == 0 {
			continue
		}
		if err := d.store(writes); err != nil {
			return fmt.Errorf("stopping, because %s cannot be written: %w", d.path, err)
		}
		d.durable.Store(last)
		synced()
	}
}

func (d *fileDisk) store(writes []Write) error {
	if slices.ContainsFunc(writes, func(w Write) bool { return w.keepOld }) {
		if err := d.keepAside(); err != nil {
			return err
		}
	}
	for _, w := range writes {
		d.stored.apply(w)
	}
	if slices.ContainsFunc(writes, func(w Write) bool { return w.snapshot != nil }) {
		return d.replaceFile()
	}
	return commit(d.db, func(tx *bbolt.Tx) error {
		for _, w := range writes {
			if err := putEntries(tx, w.entries); err != nil {
				return err
			}
		}
		return putHeader(tx, d.server, &d.stored)
	})
}

func (d *fileDisk) replaceFile() error {
	next := d.path + ".next"
	if err := os.RemoveAll(next); err != nil {
		return err
	}
	// The file's free list is not stored, because no later process writes to it.
	db, err := bbolt.Open(next, fileMode, &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return err
	}
	err = commit(db, func(tx *bbolt.Tx) error {
		return errors.Join(putHeader(tx, d.server, &d.stored), putSnapshot(tx, d.stored.snapshot), putEntries(tx, d.stored.entries))
	})
	if err == nil {
		err = os.Rename(next, d.path)
	}
	if err != nil {
		return errors.Join(err, db.Close(), os.Remove(next))
	}
	err, d.db = d.close(), db
	return errors.Join(err, durable.SyncName(d.path))
}

func (d *fileDisk) close() error {
	if d.db == nil {
		return nil
	}
	return d.db.Close()
}
