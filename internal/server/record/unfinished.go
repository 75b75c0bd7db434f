package record

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

// unfinishedFile is there from a start until all its replies are written. Behind a disk that hung, a crash loses far more than
// the last block. A start that records nothing leaves it too.
// Between starts it is kept as finishedFile, since a disk that takes no new file can still rename one.
const unfinishedFile, finishedFile = "unfinished", "finished"

// mostLostMs is what a loss of power may take.
const mostLostMs = 35_000

func (l *Log) unfinishedPath() string { return filepath.Join(l.dir, unfinishedFile) }

// noteUnfinished leaves the time of a file that is there already.
func (l *Log) noteUnfinished() error {
	if _, err := os.Stat(l.unfinishedPath()); err == nil {
		return nil
	}
	if os.Rename(filepath.Join(l.dir, finishedFile), l.unfinishedPath()) == nil {
		return l.touchUnfinished()
	}
	return os.WriteFile(l.unfinishedPath(), nil, 0o600)
}

func (l *Log) touchUnfinished() error { return os.Chtimes(l.unfinishedPath(), time.Time{}, time.Now()) }

func (l *Log) noteFinished() error {
	if l.hasUnsavedGap() {
		return nil
	}
	l.dateStop()
	return os.Rename(l.unfinishedPath(), filepath.Join(l.dir, finishedFile))
}

// admitUnfinished makes a gap of the time since the last record or orderly stop. The file's own time does not bound that, since a copy may not keep it.
func (l *Log) admitUnfinished() error {
	info, err := os.Stat(l.unfinishedPath())
	if errors.Is(err, fs.ErrNotExist) || l.maxBytes == 0 {
		return nil
	} else if err != nil {
		return err
	}
	lastMs, nowMs := info.ModTime().UnixMilli(), time.Now().UnixMilli()
	fromMs := min(lastMs, l.beganMs.Load())
	if len(l.segments) > 0 && l.last().span != anySpan && l.last().span != noSpan {
		fromMs, lastMs = min(lastMs, l.last().span.UntilMs+1), max(lastMs, l.last().span.UntilMs)
	}
	fromMs = min(fromMs, l.owedFromMs())
	if stopMs, dated := stopIn(l.unfinishedPath()); dated && stopMs <= info.ModTime().UnixMilli() { // All that came before is accounted for.
		fromMs = max(fromMs, stopMs)
	}
	if nowMs < lastMs { // One of the two clocks was wrong, so the present does not bound the crash.
		lastMs += mostLostMs
	}
	l.start.endsGap = true
	return errors.Join(l.noteGap(between(min(fromMs, nowMs), max(lastMs, nowMs))), l.noteFinished())
}
