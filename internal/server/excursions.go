package server

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/durable"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/query"
)

// Readings outside the limits are the only evidence that is kept on disk, since a station that is out of reach cannot
// tell of them again. The file has at most one for each sensor, and no reply waits for it.

const (
	excursionsEvery = 20 * time.Millisecond
	// A save is followed by a rest of saveRest times its length, so that readings that keep changing cannot keep the disk busy.
	saveRest = 10
)

func (c *Config) excursionsFile() string { return filepath.Join(c.Data, "out-of-range.json") }

// loadExcursions leaves it to the operator to start without them, since no other server may have them.
func loadExcursions(path string) (excursions []inventory.Excursion, err error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(content, &excursions)
	}
	if err != nil {
		return nil, fmt.Errorf("cannot read which sensors were out of range: %w. If that lasts, delete %s. "+
			"The server then learns of them from the other servers, or from their stations", err, path)
	}
	return excursions, nil
}

// keepExcursions saves the engine's whenever they differ from those in the file, and once more at the end.
func (e *engine) keepExcursions(ctx context.Context, path string, saved []inventory.Excursion) {
	var seen *query.Stretched
	var inStep, failing, started bool
	for rest, running := excursionsEvery, true; running; {
		running = clock.Sleep(ctx, rest)
		// Until it has caught up with an inventory, the engine may not have taken those of the file.
		started, rest = started || e.recalled.Load(), excursionsEvery
		latest := e.stretched.Load()
		if !started || inStep && latest == seen {
			continue
		}
		excursions, began := latest.Excursions(), time.Now()
		var err error
		if failing || !slices.Equal(excursions, saved) {
			err = saveExcursions(path, excursions)
		}
		if err != nil && !failing {
			slog.Warn("cannot save which sensors are out of range", "cause", err)
		}
		seen, saved, inStep, failing = latest, excursions, err == nil, err != nil
		if rest += min(saveRest*time.Since(began), time.Second); failing {
			rest = time.Second
		}
	}
}

func saveExcursions(path string, excursions []inventory.Excursion) error {
	content, err := json.Marshal(excursions)
	if err != nil {
		return err
	}
	return durable.WriteFile(path, content)
}
