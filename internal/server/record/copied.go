package record

import (
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// A folder that was put back to a copy has the same bytes as one that was left alone, but no copy can keep a file's time of change.
// So each stop writes its time into the file that it renames. A snapshot of the whole disk leaves no such trace.

func (l *Log) dateStop() {
	if file, err := os.OpenFile(l.unfinishedPath(), os.O_WRONLY|os.O_TRUNC, 0); err == nil {
		_, _ = file.WriteString(strconv.FormatInt(time.Now().UnixMilli(), 10)) // On a full disk, the time of modification stands in.
		_ = file.Close()
	}
}

func stopIn(path string) (ms int64, dated bool) {
	text, _ := os.ReadFile(path) // It is then no number.
	ms, err := strconv.ParseInt(string(text), 10, 64)
	return ms, err == nil
}

// admitCopy makes a gap of the time since a copied folder's last stop.
func (l *Log) admitCopy() error {
	const longestRenameMs = 1000
	path := filepath.Join(l.dir, finishedFile)
	var info unix.Stat_t
	if stopped := unix.Stat(path, &info) == nil; !stopped || l.maxBytes == 0 {
		return nil
	}
	stopMs, dated := stopIn(path)
	if !dated {
		stopMs = time.Unix(info.Mtim.Unix()).UnixMilli()
	}
	l.stoppedMs = stopMs
	if changedMs := time.Unix(info.Ctim.Unix()).UnixMilli(); changedMs > stopMs+longestRenameMs {
		return l.noteGap(between(stopMs, max(changedMs, l.start.wallMs)))
	}
	return nil
}

// MovedAt is when a folder may have been renamed, or zero. The next file that is made in it wipes that trace.
func MovedAt(dir string) time.Time {
	var info unix.Stat_t
	if unix.Stat(dir, &info) != nil || info.Ctim == info.Mtim {
		return time.Time{}
	}
	changed := time.Unix(info.Ctim.Unix())
	if above, err := os.Stat(dir + "/.."); err == nil && above.ModTime().Before(changed) { // A new mode or owner leaves that folder alone.
		return above.ModTime()
	}
	return changed
}

// AdmitMove makes a gap of a stop during which the folder was moved, since the server may have run on a copy meanwhile. Call it before Run.
func (l *Log) AdmitMove(at time.Time) {
	if l.stoppedMs != 0 && at.UnixMilli() > l.stoppedMs {
		warnOf(l.noteGap(between(l.stoppedMs, max(at.UnixMilli(), l.start.wallMs))))
	}
}
