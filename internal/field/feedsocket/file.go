package feedsocket

import (
	"os"
	"time"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
)

// Watch tells of all that is written to a file such as standard input, as a Socket does for one program. It returns at the file's end.
func Watch(f *os.File, tell func(feed.Event)) error {
	if errUnsupported == nil {
		read(blockingFile{f}, func(kind feed.EventKind, at clock.Time, data []byte) {
			tell(feed.Event{Kind: kind, At: at, Data: data})
		})
	}
	return errUnsupported
}

// blockingFile has no deadlines. Making it non-blocking would affect the other processes that share it.
type blockingFile struct{ *os.File }

func (blockingFile) SetReadDeadline(time.Time) error { return nil }

func (f blockingFile) Read(buffer []byte) (int, error) {
	// A signal can end the first wait with nothing to read.
	if !awaitInput(f, feed.LookEvery) || !awaitInput(f, 0) {
		return 0, os.ErrDeadlineExceeded
	}
	return f.File.Read(buffer)
}
