package disk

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
	"time"

	"github.com/gofrs/flock"
	"go.etcd.io/bbolt"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/base/mailbox"
)

const (
	LogName    = "log.db"
	fileMode   = 0o600
	writeAgain = time.Second
	// hungAfter allows for the three syncs of one step on a very slow disk.
	hungAfter = 20 * time.Second
)

// File is the real Disk: one log file, written by one goroutine that syncs all waiting writes
// together. Each start and each snapshot replaces the file, so it shrinks, and no damage lingers.
type File struct {
	// BeforeLeaving, if set, is given the log before another group's replaces it. That waits until it has returned nil.
	BeforeLeaving func(Stored) error
	// BeforeDoingWithout, if set, is given the log, and a snapshot for which there is no room. That is acknowledged only once it has returned nil.
	BeforeDoingWithout func(log, next Stored) error

	path    string
	server  int
	db      *bbolt.DB
	stored  Stored
	queue   *mailbox.Box[queuedWrite]
	written uint64
	durable atomic.Uint64
	lock    *flock.Flock
	log     *slog.Logger
	// fault is why the last write failed, if it did. The file's content is then in doubt, and is written afresh.
	fault atomic.Pointer[error]
	// forgone is the last snapshot that BeforeDoingWithout has allowed.
	forgone *Snapshot
	// storingSince is when the present step of a write began. It is nil between writes.
	storingSince atomic.Pointer[time.Time]
}

// queuedWrite has its number among all the disk's writes.
type queuedWrite struct {
	Write
	number uint64
}

// Open locks the folder and reads its log. It sets a corrupt one aside, and refuses one of a newer format.
func Open(dir string, server int, log *slog.Logger) (*File, error) {
	d := &File{path: filepath.Join(dir, LogName), server: server, queue: mailbox.New[queuedWrite](), log: log}
	d.lock = flock.New(filepath.Join(dir, "lock")) // The log's own lock goes each time that it is replaced.
	err := durable.MkdirAll(dir)
	if err == nil {
		err = d.takeLock()
	}
	if err == nil {
		d.stored, err = readSurely(d.path, func() (Stored, error) { return Read(d.path, server) })
	}
	if errors.Is(err, errCorrupt) {
		err = d.keepCorrupt(err)
	}
	if err == nil || errors.Is(err, fs.ErrNotExist) {
		d.stored.take(d.namedNote())
		if err = d.replaceFile(); d.stored.Snapshot != nil && isFull(err) {
			d.noteFault(err)
			err = nil
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", d.path, errors.Join(err, d.Close()))
	}
	return d, nil
}

func (d *File) takeLock() error {
	locked, err := d.lock.TryLock()
	if err == nil && !locked {
		return ErrInUse
	}
	return err
}

// readSurely calls a file corrupt only if all of it can be read, and it looks so twice.
// bbolt reports some failed reads as damage, and one through its memory map is a fault like any other.
func readSurely(path string, read func() (Stored, error)) (Stored, error) {
	stored, err := read()
	if !errors.Is(err, errCorrupt) {
		return stored, err
	}
	if _, err := os.ReadFile(filepath.Clean(path)); err != nil {
		return Stored{}, err
	}
	return read()
}

// keepCorrupt sets the file aside, and overwrites none that was set aside before.
func (d *File) keepCorrupt(cause error) error {
	kept := d.path + ".corrupt"
	for n := 2; ; n++ {
		if _, err := os.Lstat(kept); errors.Is(err, fs.ErrNotExist) {
			break
		} else if err != nil {
			return err
		}
		kept = fmt.Sprintf("%s.%d.corrupt", d.path, n)
	}
	d.log.Warn("starting with an empty log, to catch up from the other servers", "cause", cause, "kept_as", kept)
	return os.Rename(d.path, kept)
}

// isSystemError tells a failure to reach a file from a fault in its contents.
func isSystemError(err error) bool {
	var errno syscall.Errno
	return errors.As(err, &errno) && errno != syscall.EBADF // bbolt tries to write to an empty file.
}

// Fault is why the last write failed, or nil.
func (d *File) Fault() error {
	if fault := d.fault.Load(); fault != nil {
		return *fault
	}
	return nil
}

// Trouble is Fault, or else says that a write hangs. That one may yet succeed, so it is only for telling people.
func (d *File) Trouble() error {
	if since := d.storingSince.Load(); since != nil && time.Since(*since) > hungAfter {
		return fmt.Errorf("a write to %s has taken over %v", d.path, hungAfter)
	}
	return d.Fault()
}

// Load implements Disk.
func (d *File) Load() Stored { return d.stored.Clone() }

// Durable implements Disk.
func (d *File) Durable() uint64 { return d.durable.Load() }

// Write drops the waiting writes that a snapshot replaces, so a disk that hangs holds up no more than one log.
func (d *File) Write(w Write) {
	if w.Snapshot != nil {
		for _, replaced := range d.queue.Take() {
			w.absorb(replaced.Write)
		}
	}
	d.written++
	d.queue.Put(queuedWrite{w, d.written})
}

// Run stores writes until ctx ends. It calls synced after each batch.
// A disk that fails is tried until it works, and so looks like one that hangs, unless it can do without the writes.
func (d *File) Run(ctx context.Context, synced func()) {
	var writes []Write
	var last uint64
	var tryAt time.Time
	for {
		var again <-chan time.Time
		if d.fault.Load() != nil {
			again = time.After(time.Until(tryAt))
		}
		select {
		case <-ctx.Done():
			return
		case <-d.queue.Ready():
		case <-again:
		}
		for _, queued := range d.queue.Take() {
			if last = queued.number; queued.Snapshot != nil {
				queued.absorb(writes...)
				writes = nil
			}
			writes = append(writes, queued.Write)
		}
		if fault := d.fault.Load(); fault == nil && len(writes) > 0 || fault != nil && !time.Now().Before(tryAt) {
			err := d.store(writes)
			if d.noteFault(err); err == nil {
				writes = nil
			} else {
				tryAt = time.Now().Add(writeAgain)
			}
		}
		if last > d.Durable() && (writes == nil || d.doWithout(writes)) {
			d.durable.Store(last)
			synced()
		}
	}
}

// noteFault takes the result of writing the log.
func (d *File) noteFault(err error) {
	if err == nil && d.fault.Swap(nil) != nil {
		d.log.Info("the log can be written again", "file", d.path)
	} else if err != nil && d.fault.Swap(&err) == nil {
		d.log.Error("the log cannot be written, so this server stores no change until it can", "file", d.path, "cause", err)
	}
}

// store may be given the same writes again if it fails.
func (d *File) store(writes []Write) (err error) {
	d.storingSince.Store(new(time.Now()))
	defer d.storingSince.Store(nil)
	if d.BeforeLeaving != nil && slices.ContainsFunc(writes, func(w Write) bool { return d.stored.isLeftFor(w.Snapshot) }) {
		if err := d.BeforeLeaving(d.stored.Clone()); err != nil {
			return err
		}
		d.noteProgress()
	}
	if slices.ContainsFunc(writes, func(w Write) bool { return w.KeepOld }) {
		if err := d.keepAside(); err != nil {
			return err
		}
		d.noteProgress()
	}
	before := d.stored
	defer func() {
		if err != nil {
			d.stored = before
		}
	}()
	for i, w := range writes {
		writes[i].KeepOld = false
		d.stored.Apply(w)
	}
	if d.fault.Load() != nil || slices.ContainsFunc(writes, func(w Write) bool { return w.Snapshot != nil }) {
		return d.replaceFile()
	}
	return commit(d.db, func(tx *bbolt.Tx) error {
		for _, w := range writes {
			if err := putEntries(tx, w.Entries); err != nil {
				return err
			}
		}
		return putHeader(tx, d.server, &d.stored)
	})
}

// noteProgress tells a slow disk from one that hangs.
func (d *File) noteProgress() {
	if d.storingSince.Load() != nil {
		d.storingSince.Store(new(time.Now()))
	}
}

func (d *File) replaceFile() error {
	next := d.path + ".next"
	if err := errors.Join(d.markLog(), os.RemoveAll(next)); err != nil {
		return err
	}
	d.noteProgress()
	// The file's free list is not stored, because no later process writes to it.
	db, err := bbolt.Open(next, fileMode, &bbolt.Options{NoFreelistSync: true, FreelistType: bbolt.FreelistMapType})
	if err != nil {
		return err
	}
	d.noteProgress()
	err = commit(db, func(tx *bbolt.Tx) error {
		return errors.Join(putHeader(tx, d.server, &d.stored), putSnapshot(tx, d.stored.Snapshot), putEntries(tx, d.stored.Entries))
	})
	if err == nil {
		err = os.Rename(next, d.path)
	}
	if err != nil {
		return errors.Join(err, db.Close(), os.Remove(next))
	}
	d.noteProgress()
	err, d.db, d.forgone = d.closeFile(), db, nil
	if err := errors.Join(err, durable.SyncName(d.path)); err != nil {
		return err
	}
	return d.keepNote(note{})
}

// Close must not be called while Run runs.
func (d *File) Close() error { return errors.Join(d.closeFile(), d.lock.Close()) }

func (d *File) closeFile() error {
	if d.db == nil {
		return nil
	}
	return d.db.Close()
}
