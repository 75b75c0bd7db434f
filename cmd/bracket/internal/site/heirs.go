package site

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/model/custody"
)

// heirsFile keeps, across restarts, which other processes have been given a process's devices. A process that never lost any has no file.
type heirsFile struct {
	path    string
	latest  atomic.Pointer[[]custody.Heir]
	saving  sync.WaitGroup
	writing sync.Mutex
}

func newHeirsFile(dir, process string) *heirsFile {
	return &heirsFile{path: filepath.Join(dir, fmt.Sprintf("heirs-%x.json", xxhash.Sum64String(process)))}
}

func (f *heirsFile) load() (heirs []custody.Heir) {
	content, err := os.ReadFile(f.path)
	if err == nil {
		err = json.Unmarshal(content, &heirs)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		slog.Warn("the record of where this process's devices have gone cannot be read", "file", f.path, "cause", err)
	}
	return heirs
}

// keep does not wait for the disk.
func (f *heirsFile) keep(heirs []custody.Heir) {
	if f.latest.Swap(&heirs) != nil {
		return
	}
	f.saving.Go(func() {
		f.writing.Lock()
		defer f.writing.Unlock()
		content, err := json.Marshal(f.latest.Swap(nil))
		if err = errors.Join(err, durable.MkdirAll(filepath.Dir(f.path))); err == nil {
			err = durable.WriteFile(f.path, content)
		}
		if err != nil {
			slog.Warn("the record of where this process's devices have gone cannot be saved", "file", f.path, "cause", err)
		}
	})
}
