package record

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// unfinishedFile is there from a start until all its replies are written. Behind a disk that hung, a crash loses far more than
// the last block. A start that records nothing leaves it too. It is empty, so that it fits on a full disk.
const unfinishedFile = "unfinished"

func (l *Log) unfinishedPath() string { return filepath.Join(l.dir, unfinishedFile) }

// noteUnfinished leaves the time of a file that is there already.
func (l *Log) noteUnfinished() error {
	file, err := os.OpenFile(l.unfinishedPath(), os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	return file.Close()
}

// admitUnfinished makes a gap of the time since such a start began, or since its last record.
func (l *Log) admitUnfinished() error {
	info, err := os.Stat(l.unfinishedPath())
	if errors.Is(err, fs.ErrNotExist) || l.maxBytes == 0 {
		return nil
	} else if err != nil {
		return err
	}
	missed := noSpan
	missed.FromMs, missed.UntilMs = info.ModTime().UnixMilli(), time.Now().UnixMilli()
	if len(l.segments) > 0 {
		missed.FromMs = max(missed.FromMs, l.last().span.UntilMs)
	}
	missed.FromMs = min(missed.FromMs, missed.UntilMs)
	return errors.Join(l.noteGap(missed), removeFile(l.unfinishedPath()))
}
