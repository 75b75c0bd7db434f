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
const beganFile = "began"

// noteBeginning returns that time. One that cannot be read or kept is now, which claims too little.
func noteBeginning(dir string, records bool) int64 {
	path, nowMs := filepath.Join(dir, beganFile), time.Now().UnixMilli()
	text, _ := os.ReadFile(path) // It is then no number.
	beganMs, err := strconv.ParseInt(string(text), 10, 64)
	switch {
	case !records:
		err = removeFile(path)
	case err == nil:
		return min(beganMs, nowMs)
	default:
		err = renameio.WriteFile(path, strconv.AppendInt(nil, nowMs, 10), 0o600)
	}
	if err != nil {
		slog.Warn("cannot note when the record of replies began", "cause", err)
	}
	return nowMs
}
