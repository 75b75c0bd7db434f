package driver

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/transport/fieldlink"
)

const saveAgainAfter = 10 * time.Second

// WitnessFile keeps a process's witness of the registry across restarts.
type WitnessFile struct {
	path     string
	stations []string
	latest   atomic.Pointer[fieldlink.Witness]
	changed  chan struct{}
}

// storedWitness has a checksum, since a damaged generation could be higher than any server would ever serve.
type storedWitness struct {
	fieldlink.Witness
	Checksum uint32 `json:"checksum"`
	// Stations are those of the process. Earlier releases leave them out.
	Stations []string `json:"stations,omitempty"`
}

func checksumOf(w *fieldlink.Witness) uint32 {
	return crc32.ChecksumIEEE(fmt.Appendf(nil, "%d %d %x %x %x", w.Generation, w.Serial, w.Statement, w.Signature, w.Signer))
}

const witnessPattern = "witness-*.json"

// NewWitnessFile names the file after the first of the process's stations, since other processes may share the folder.
func NewWitnessFile(dir string, stations ...string) *WitnessFile {
	name := sha256.Sum256([]byte(stations[0]))
	return &WitnessFile{path: filepath.Join(dir, fmt.Sprintf("witness-%x.json", name[:8])), stations: stations, changed: make(chan struct{}, 1)}
}

// Load returns the latest witness that was saved with any of these stations, since a process's stations may change.
// Failing that, it takes any that does not say whose it is. It returns an empty one if there is no sound file.
func (f *WitnessFile) Load() *fieldlink.Witness {
	dir, hosted := filepath.Dir(f.path), map[string]bool{}
	for _, station := range f.stations {
		hosted[station] = true
	}
	own, unnamed := new(fieldlink.Witness), new(fieldlink.Witness)
	names, _ := fs.Glob(os.DirFS(dir), witnessPattern) // The pattern is sound.
	for _, name := range names {
		path := filepath.Join(dir, name)
		switch stored, err := readWitness(path); {
		case err != nil:
			slog.Warn("a witness of the registry cannot be read", "file", path, "cause", err)
		case path == f.path || slices.ContainsFunc(stored.Stations, func(station string) bool { return hosted[station] }):
			own = later(own, &stored.Witness)
		case stored.Stations == nil:
			unnamed = later(unnamed, &stored.Witness)
		}
	}
	if own.Generation == 0 {
		return unnamed
	}
	return own
}

func later(a, b *fieldlink.Witness) *fieldlink.Witness {
	if a.Before(b) {
		return b
	}
	return a
}

func readWitness(path string) (stored storedWitness, err error) {
	content, err := os.ReadFile(filepath.Clean(path))
	if err == nil {
		err = json.Unmarshal(content, &stored)
	}
	if err == nil && stored.Checksum != checksumOf(&stored.Witness) {
		err = errors.New("its checksum is wrong")
	}
	return stored, err
}

// Keep never blocks.
func (f *WitnessFile) Keep(w *fieldlink.Witness) {
	f.latest.Store(w)
	select {
	case f.changed <- struct{}{}:
	default:
	}
}

// Run saves what Keep is given, until ctx ends. A disk that cannot be written stops nothing else.
func (f *WitnessFile) Run(ctx context.Context) {
	var saved *fieldlink.Witness
	var again <-chan time.Time
	for running := true; running; {
		select {
		case <-ctx.Done():
			running = false
		case <-f.changed:
		case <-again:
		}
		w := f.latest.Load()
		if w == saved {
			continue
		}
		err := f.save(w)
		if err == nil {
			saved, again = w, nil
			continue
		}
		if again == nil {
			slog.Warn("the witness of the registry cannot be saved, and a restart would lose it", "file", f.path, "cause", err)
		}
		again = time.After(saveAgainAfter)
	}
}

func (f *WitnessFile) save(w *fieldlink.Witness) error {
	content, err := json.Marshal(storedWitness{*w, checksumOf(w), f.stations})
	if err = errors.Join(err, durable.MkdirAll(filepath.Dir(f.path))); err != nil {
		return err
	}
	return durable.WriteFile(f.path, content)
}

func (d *driver) ahead(seen, served uint64) {
	slog.Error("this process cannot join its servers, since it has seen a later generation than theirs. If its device folder was used with another cluster, "+
		"stop the process, delete its witness files and start it again. Otherwise check that --server names the right cluster",
		"seen", seen, "served", served, "file", filepath.Join(d.Dir, witnessPattern))
}
