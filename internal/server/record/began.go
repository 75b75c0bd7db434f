package record

import (
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"github.com/google/renameio/v2"
)

// beganFile holds the Unix milliseconds since when every start has recorded in its folder.
// usedFile shows that there has been a segment since.
const beganFile, usedFile = "began", "used"

func noteUse(dir string) {
	_ = os.WriteFile(filepath.Join(dir, usedFile), nil, 0o600) // The segment's own write reports a full disk.
}

// noteBeginning returns that time. One that cannot be read or kept is now, which claims too little.
func noteBeginning(dir string, records, empty bool) int64 {
	path, nowMs := filepath.Join(dir, beganFile), time.Now().UnixMilli()
	text, _ := os.ReadFile(path) // It is then no number.
	beganMs, err := strconv.ParseInt(string(text), 10, 64)
	deleted := empty && os.Remove(filepath.Join(dir, usedFile)) == nil
	switch {
	case !records:
		err = removeFile(path)
	case err == nil && !deleted:
		return min(beganMs, nowMs)
	default:
		err = renameio.WriteFile(path, strconv.AppendInt(nil, nowMs, 10), 0o600)
	}
	if err != nil {
		slog.Warn("cannot note when the record of replies began", "cause", err)
	}
	return nowMs
}
