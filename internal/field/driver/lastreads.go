package driver

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

const (
	// Last reads are saved as the process ends, and so often besides. An older one shows only a larger jump.
	saveReadsEvery = 10 * time.Minute
	// A sensor's first is saved sooner, since without it no jump shows.
	saveFirstAfter = 2 * time.Second
	readsKeptFor   = 30 * 24 * time.Hour
	readsPattern   = "last-reads-*.json"
)

// storedRead is dated by the wall clock, which alone outlasts a process. If that is wrong, a sound rate may be distrusted.
type storedRead struct {
	breach.Key
	breach.Rate
	Low   float64   `json:"low"`
	High  float64   `json:"high"`
	Since time.Time `json:"since"`
}

// loadLastReads takes those of every process that has used the folder, since a process's stations may change.
func loadLastReads(dir string) (all []station.LastRead) {
	if dir == "" {
		return nil
	}
	names, _ := fs.Glob(os.DirFS(dir), readsPattern) // The pattern is sound.
	now, wall := clock.Now(), time.Now()
	for _, name := range names {
		var stored []storedRead
		content, err := os.ReadFile(filepath.Join(dir, name))
		if err = errors.Join(err, json.Unmarshal(content, &stored)); err != nil {
			slog.Warn("starting without the last readings, so a jump during the restart may go unseen", "file", filepath.Join(dir, name), "cause", err)
			continue
		}
		for _, r := range stored {
			if age := wall.Sub(r.Since); age >= 0 && age < readsKeptFor {
				all = append(all, station.LastRead{Key: r.Key, Rate: r.Rate, Truth: interval.Interval{Lo: r.Low, Hi: r.High}, Since: now.Add(-age)})
			}
		}
	}
	return all
}

// savings spares a flash disk: while first reads keep coming, each wait is twice the last.
type savings struct {
	last clock.Time
	wait time.Duration
}

// due counts a saving as made if it reports true.
func (s *savings) due(now clock.Time, hasFirstReads bool) bool {
	switch since := now.Sub(s.last); {
	case hasFirstReads && since >= s.wait:
		s.wait = min(max(2*s.wait, saveFirstAfter), saveReadsEvery)
	case since >= saveReadsEvery:
		s.wait = 0
	default:
		return false
	}
	s.last = now
	return true
}

// readsFile belongs to the driver's goroutine, which never waits for the disk.
type readsFile struct {
	host    *station.Host
	ticks   <-chan time.Time
	savings savings
	// latest is nil if there is no folder.
	latest chan []storedRead
}

func (d *driver) keepLastReads() *readsFile {
	if d.Dir == "" {
		return new(readsFile)
	}
	f := &readsFile{d.host, time.Tick(saveFirstAfter), savings{last: clock.Now()}, make(chan []storedRead, 1)}
	name := sha256.Sum256([]byte(d.Stations[0]))
	path := filepath.Join(d.Dir, fmt.Sprintf("last-reads-%x.json", name[:8]))
	d.running.Go(func() {
		for reads := range f.latest {
			content, err := json.Marshal(reads)
			if err = errors.Join(err, durable.MkdirAll(d.Dir)); err == nil {
				err = durable.WriteFile(path, content)
			}
			if err != nil {
				slog.Warn("the last readings cannot be saved, so a jump during a restart may go unseen", "file", path, "cause", err)
			}
		}
	})
	return f
}

func (f *readsFile) saveIfDue() {
	if f.savings.due(clock.Now(), f.host.HasFirstReads()) {
		f.save()
	}
}

func (f *readsFile) save() {
	var stored []storedRead
	wall, now := time.Now(), clock.Now()
	for _, r := range f.host.LastReads(now) {
		stored = append(stored, storedRead{r.Key, r.Rate, r.Truth.Lo, r.Truth.Hi, wall.Add(r.Since.Sub(now))})
	}
	if len(stored) == 0 {
		return
	}
	select {
	case <-f.latest:
	default:
	}
	f.latest <- stored
}

func (f *readsFile) end() {
	if f.latest != nil {
		f.save()
		close(f.latest)
	}
}
