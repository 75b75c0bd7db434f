package disk

import (
	"os"
	"path/filepath"
	"strings"
	"time"

	"halden.example/bracket/internal/base/durable"
)

// DivergedPattern names the logs that were set aside because the one that replaced them lacked some of their changes.
const DivergedPattern = "diverged-*.db"

// link is replaced in tests.
var link = os.Link

// keepAside gives the log file a second name, which outlasts its replacement. A disk that has no hard links gets a copy.
func (d *File) keepAside() error {
	name := strings.Replace(DivergedPattern, "*", time.Now().UTC().Format("20060102-150405.000000"), 1)
	kept := filepath.Join(filepath.Dir(d.path), name)
	if link(d.path, kept) == nil {
		return durable.SyncName(kept)
	}
	log, err := os.ReadFile(d.path)
	if err != nil {
		return err
	}
	return durable.WriteFile(kept, log)
}
