package record

import (
	"os"
	"path/filepath"
	"strconv"

	"github.com/google/renameio/v2"
)

// beganFile holds the Unix milliseconds since when every start has recorded in its folder, and nothing has been deleted.
// usedFile shows that there has been a segment since.
const beganFile, usedFile = "began", "used"

func noteUse(dir string) {
	_ = os.WriteFile(filepath.Join(dir, usedFile), nil, 0o600) // The segment's own write reports a full disk.
}

// noteBeginning reads that time. One that cannot be read or kept is now, which claims too little.
func (l *Log) noteBeginning() error {
	path := filepath.Join(l.dir, beganFile)
	text, _ := os.ReadFile(path) // It is then no number.
	beganMs, err := strconv.ParseInt(string(text), 10, 64)
	deleted := len(l.segments) == 0 && os.Remove(filepath.Join(l.dir, usedFile)) == nil
	switch {
	case l.maxBytes == 0:
		return removeFile(path)
	case err == nil && !deleted:
		l.beganMs.Store(beganMs)
		return nil
	}
	l.start.begins = true
	return l.raiseBeginning(l.start.wallMs)
}

func (l *Log) raiseBeginning(ms int64) error {
	l.beganMs.Store(max(l.beganMs.Load(), ms))
	return renameio.WriteFile(filepath.Join(l.dir, beganFile), strconv.AppendInt(nil, l.beganMs.Load(), 10), 0o600)
}
