package server

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"halden.example/bracket/internal/breach"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/durable"
	"halden.example/bracket/internal/gobs"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/wire"
)

// The log on this server's disk may have breaches that the cluster has lost, and joining the cluster replaces that log.
// So a server that has no leader keeps a copy of them in a file, until the cluster's log has all that still apply.

const recalledFormat = 1

func (c *Config) recalledFile() string { return filepath.Join(c.Data, "recalled-breaches") }

// recall gives the node every breach that this server's folder holds. It must come before the engine and the cluster run.
func (s *server) recall(c *Config, replay func(cluster.LogReader)) error {
	old, oldErr := loadOldReadings(c.oldReadingsFile())
	copied, copyErr := loadRecalled(c.recalledFile())
	if err := cmp.Or(oldErr, copyErr); err != nil {
		return err
	}
	logged, _ := stateOf(replay) // What cannot be read is left for the registry to report.
	recalled := logged.Breaches.Merged(copied)
	saveRecalled(c.recalledFile(), recalled)
	s.engine.Node.Recalled = []*breach.Ledger{recalled, {Breaches: old}}
	return nil
}

// tendRecalled makes the copy whenever the leader is lost, and deletes it when it has served.
func (s *server) tendRecalled(ctx context.Context, c *Config) {
	const lookEvery = 200 * time.Millisecond
	for copied, led := true, false; clock.Sleep(ctx, lookEvery); {
		wasLed := led
		switch led = s.engine.Leader() != 0; {
		case wasLed && !led:
			earlier, _ := loadRecalled(c.recalledFile()) // If it has been damaged, the node still has its breaches.
			saveRecalled(c.recalledFile(), s.registry.State().Breaches.Merged(cmp.Or(earlier, &breach.Ledger{})))
			copied = true
		case led && copied:
			if owes, err := inspect(ctx, s.host, wire.SitePartition, (*node.Node).OwesTheLog); err == nil && !owes {
				dropRecalled(c.recalledFile())
				dropRecalled(c.oldReadingsFile())
				copied = false
			}
		}
	}
}

// saveRecalled only warns, since a full disk must not stop a server.
func saveRecalled(path string, l *breach.Ledger) {
	if len(l.Breaches)+len(l.Closed) == 0 {
		return
	}
	content, err := gobs.Encode(recalledFormat, l, 0)
	if err == nil {
		err = durable.WriteFile(path, content)
	}
	if err != nil {
		slog.Warn("the readings outside the limits and the broken rates in this server's log cannot be copied aside", "cause", err)
	}
}

func dropRecalled(path string) {
	if _, err := os.Stat(path); err != nil {
		return
	}
	if err := durable.Remove(path); err != nil {
		slog.Warn("a file that is no longer needed cannot be deleted", "cause", err)
	}
}

func loadRecalled(path string) (*breach.Ledger, error) {
	l := new(breach.Ledger)
	content, err := os.ReadFile(path)
	if body, known := bytes.CutPrefix(content, []byte{recalledFormat}); known {
		err = cmp.Or(err, gobs.Decode(body, l))
	} else if err == nil {
		err = errors.New("the file has an unknown format")
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, unreadableBreaches(path, err)
	}
	return l, nil
}

// unreadableBreaches leaves it to the operator to start without them, since no other server may have them.
func unreadableBreaches(path string, cause error) error {
	return fmt.Errorf("cannot read which sensors were out of range: %w. If that lasts, delete %s. "+
		"The server then learns of them from the other servers, or from their stations", cause, path)
}

// The seventh release kept readings outside the limits in a file on each server. They are moved to the log, once.

func (c *Config) oldReadingsFile() string { return filepath.Join(c.Data, "out-of-range.json") }

func loadOldReadings(path string) (breaches []breach.Breach, err error) {
	var readings []inventory.Excursion
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err == nil {
		err = json.Unmarshal(content, &readings)
	}
	if err != nil {
		return nil, unreadableBreaches(path, err)
	}
	for _, x := range readings {
		breaches = append(breaches, breach.Breach{Key: breach.Key{ID: x.ID, Source: x.Source}, Stretch: &breach.Stretch{Low: x.Reading, High: x.Reading}})
	}
	return breaches, nil
}
