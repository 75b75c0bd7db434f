package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"halden.example/bracket/internal/base/durable"
	"halden.example/bracket/internal/model/clock"
)

const (
	seedPoll = 10 * time.Millisecond
	// followerPatience gives the leader, which usually has the same file, time to use its own.
	// It has longer for a large one, or every follower would send it a copy again and again while it reads that.
	followerPatience, patiencePerByte = 5 * time.Second, 400 * time.Nanosecond
)

// usedMarker lies beside the log's folder, so that it outlasts the log.
const usedMarker = "had-inventory"

// seed gives a new cluster the inventory named by --inventory, and marks --data once the cluster has one.
// The file is not read for a folder that has had one, since answers from the first would drop the sensors added since.
func (s *server) seed(ctx context.Context, c *Config) error {
	path, marker := c.Inventory, filepath.Join(c.Data, usedMarker)
	if _, err := os.Stat(marker); !errors.Is(err, fs.ErrNotExist) {
		if path != "" {
			slog.Info("--inventory is not read, since --data has had one: if its log is lost and no other server has it, restore or apply one", "marker", marker)
		}
		return err
	}
	if damaged, _ := fs.Glob(os.DirFS(c.raftDir()), "*.corrupt"); damaged != nil && path != "" {
		slog.Warn("--inventory is not read after a damaged disk: if no other server has the inventory, restore or apply one", "damaged", damaged[0])
		path = ""
	}
	patience := followerPatience
	if file, err := os.Stat(path); err == nil {
		patience = max(patience, time.Duration(file.Size())*patiencePerByte)
	}
	for lastTry := time.Now(); s.registry.State().InventoryVersion == 0; {
		if !clock.Sleep(ctx, seedPoll) {
			return nil
		}
		if path == "" || !s.cluster.Ready() || s.registry.State().InventoryVersion > 0 ||
			(s.engine.Leader() != s.engine.self && time.Since(lastTry) < patience) {
			continue
		}
		csv, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("--inventory: %w", err)
		}
		if err := s.handler.Admin.SeedInventory(ctx, csv); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		lastTry = time.Now()
	}
	if err := durable.WriteFile(marker, nil); err != nil {
		slog.Warn("--data is not marked as used", "cause", err) // A full disk is no reason to stop answering.
	}
	return nil
}
