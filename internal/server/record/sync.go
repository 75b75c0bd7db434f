package record

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/durable"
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

// keepSyncing works beside the writer, so that no block or search waits for it. finish syncs what is left, and reports whether it could.
func (l *Log) keepSyncing() (finish func() bool) {
	ctx, stop := context.WithCancel(context.Background())
	synced := make(chan bool)
	go func() {
		warnOf(syncFile(l.unfinishedPath()))
		for clock.Sleep(ctx, syncEvery) {
			l.sync()
		}
		synced <- l.sync()
	}()
	return func() bool {
		stop()
		return <-synced
	}
}

func (l *Log) sync() bool {
	var err error
	if path := l.unsynced.Swap(nil); path != nil {
		err = syncFile(*path)
	}
	warnOf(err)
	return err == nil
}
