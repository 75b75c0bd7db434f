package driver

import (
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/base/mailbox"
	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
)

// A reading that keeps climbing is saved only once in excursionsRest.
const excursionsRest = time.Second

// excursionFiles keeps each station's readings outside the limits, and its broken rates, across restarts. A station that has none has no file.
type excursionFiles struct {
	dir string
	// changes names each station once while latest has a list for it, so a disk that hangs builds no queue.
	changes *mailbox.Box[string]
	latest  sync.Map
}

type keptBreach = station.Breach

func newExcursionFiles(dir string) *excursionFiles {
	return &excursionFiles{dir: dir, changes: mailbox.New[string]()}
}

func (f *excursionFiles) path(station string) string {
	name := sha256.Sum256([]byte(station))
	return filepath.Join(f.dir, fmt.Sprintf("out-of-range-%x.json", name[:8]))
}

// load goes on without a damaged file, since the servers have every reading that they have shown.
func (f *excursionFiles) load(stations []string) map[string][]keptBreach {
	kept := map[string][]keptBreach{}
	for i := 0; i < len(stations) && f.dir != ""; i++ {
		var all []keptBreach
		content, err := os.ReadFile(f.path(stations[i]))
		if err == nil {
			err = json.Unmarshal(content, &all)
		}
		if err == nil {
			kept[stations[i]] = all
		} else if !errors.Is(err, fs.ErrNotExist) {
			slog.Warn("starting without the readings that were outside their limits", "file", f.path(stations[i]), "cause", err)
		}
	}
	return kept
}

// ForgetExcursions is for stations that have been taken from the process, once it no longer runs them.
// Another may read their sensors in range, so a reading that it kept would be old if they came back. A broken rate stays broken.
func ForgetExcursions(dir string, stations []string) {
	f := newExcursionFiles(dir)
	for station, all := range f.load(stations) {
		if err := f.save(station, slices.DeleteFunc(all, func(b keptBreach) bool { return b.Rate == nil })); err != nil {
			slog.Warn("an old reading outside its limits cannot be forgotten", "file", f.path(station), "cause", err)
		}
	}
}

func (f *excursionFiles) keep(station string, all []keptBreach) {
	if f.dir == "" {
		return
	}
	if _, waiting := f.latest.Swap(station, all); !waiting {
		f.changes.Put(station)
	}
}

// run saves what keep is given, until ctx ends. A disk that cannot be written stops nothing else.
func (f *excursionFiles) run(ctx context.Context) {
	unsaved := map[string][]keptBreach{}
	var again <-chan time.Time
	for running := true; running; clock.Sleep(ctx, excursionsRest) {
		select {
		case <-ctx.Done():
			running = false
		case <-f.changes.Ready():
		case <-again:
		}
		for _, station := range f.changes.Take() {
			all, _ := f.latest.LoadAndDelete(station)
			unsaved[station] = all.([]keptBreach)
		}
		for station, all := range unsaved {
			if err := f.save(station, all); err == nil {
				delete(unsaved, station)
			} else if again == nil {
				slog.Warn("a reading outside its limits cannot be saved, nor can a broken max_rate", "file", f.path(station), "cause", err)
			}
		}
		if again = nil; len(unsaved) > 0 {
			again = time.After(saveAgainAfter)
		}
	}
}

func (f *excursionFiles) save(station string, all []keptBreach) error {
	if len(all) == 0 {
		if err := durable.Remove(f.path(station)); !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		return nil
	}
	content, err := json.Marshal(all)
	if err = errors.Join(err, durable.MkdirAll(f.dir)); err != nil {
		return err
	}
	return durable.WriteFile(f.path(station), content)
}
