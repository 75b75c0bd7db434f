package record

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/model/clock"
)

// syncEvery leaves a slow disk most of the 35 s that a loss of power may take.
const syncEvery = 10 * time.Second

// syncFile makes a file and its name last. It is a variable so that a test can tell what a loss of power would leave.
var syncFile = func(path string) error {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // It has been trimmed.
	} else if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close(), durable.SyncName(path))
}

// unsynced is the records of one file that a loss of power would take. It has no path if there are none.
type unsynced struct {
	path string
	span span
}

func (l *Log) noteUnsynced(path string, records span) {
	l.adding.Lock()
	defer l.adding.Unlock()
	if l.unsynced.path != "" {
		records = records.with(l.unsynced.span)
	}
	l.unsynced = unsynced{path, records}
}

// keepSyncing works beside the writer, so that no block or search waits for it. finish syncs what is left.
func (l *Log) keepSyncing() (finish func()) {
	ctx, stop := context.WithCancel(context.Background())
	synced := make(chan struct{})
	go func() {
		defer close(synced)
		warnOf(syncFile(l.unfinishedPath()))
		for more := true; more; l.sync() {
			more = clock.Sleep(ctx, syncEvery)
		}
	}()
	return func() {
		stop()
		<-synced
	}
}

// sync makes a gap of what it cannot sync. The kernel may then drop those pages, so a second try that succeeds would prove nothing.
func (l *Log) sync() {
	l.adding.Lock()
	due := l.unsynced
	l.unsynced = unsynced{}
	l.adding.Unlock()
	if due.path == "" {
		return
	}
	if _, err := os.Stat(l.owedPath()); err == nil {
		warnOf(syncFile(l.owedPath()))
	}
	if err := syncFile(due.path); err != nil {
		warnOf(err)
		l.miss(due.span)
	}
}
