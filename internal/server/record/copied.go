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

// admitCopy makes a gap of the time since a copied folder's last stop.
func (l *Log) admitCopy() error {
	const longestRenameMs = 1000
	path := filepath.Join(l.dir, finishedFile)
	var info unix.Stat_t
	if stopped := unix.Stat(path, &info) == nil; !stopped || l.maxBytes == 0 {
		return nil
	}
	text, _ := os.ReadFile(path) // It is then no number.
	stopMs, err := strconv.ParseInt(string(text), 10, 64)
	if err != nil {
		stopMs = time.Unix(info.Mtim.Unix()).UnixMilli()
	}
	if changedMs := time.Unix(info.Ctim.Unix()).UnixMilli(); changedMs > stopMs+longestRenameMs {
		return l.noteGap(between(stopMs, max(changedMs, l.start.wallMs)))
	}
	return nil
}
