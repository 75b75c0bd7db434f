package record

import (
	"errors"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"time"
)

// owedFile is there while a reply may be added long after later ones. Its time of modification is that reply's, which needs no room on the disk.
const owedFile = "owed"

func (l *Log) owedPath() string { return filepath.Join(l.dir, owedFile) }

// noteOwed comes before each block. What was owed at the last may still be on its way to the disk.
func (l *Log) noteOwed() error {
	oldest := l.lastOwed
	if l.lastOwed = l.Owed(); oldest.IsZero() || !l.lastOwed.IsZero() && l.lastOwed.Before(oldest) {
		oldest = l.lastOwed
	}
	if oldest.IsZero() {
		return removeFile(l.owedPath())
	}
	date := func() error { return os.Chtimes(l.owedPath(), time.Time{}, oldest) }
	if err := date(); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return errors.Join(os.WriteFile(l.owedPath(), nil, 0o600), date())
}

// owedFromMs is the time of the oldest reply that the last start owed.
func (l *Log) owedFromMs() int64 {
	if info, err := os.Stat(l.owedPath()); err == nil {
		return info.ModTime().UnixMilli()
	}
	return math.MaxInt64
}
