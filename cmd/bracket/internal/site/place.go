package site

import (
	"crypto/rand"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/base/durable"
)

// placeOf tells one device folder from every other and from its copies, whatever its machine is called. A folder that takes no file is a new one at each start.
func placeOf(dir string) uint64 {
	path := filepath.Join(dir, "place")
	name, err := os.ReadFile(path)
	if err != nil || len(name) == 0 {
		name = []byte(rand.Text())
		if err := errors.Join(durable.MkdirAll(dir), durable.WriteFile(path, name)); err != nil {
			slog.Warn("the servers will not know this process after a restart; mend --device-dir", "file", path, "cause", err)
		}
	}
	return xxhash.Sum64(name) ^ inodeOf(path)
}
