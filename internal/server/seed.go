package server

import (
	"context"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"
)

const (
	seedPoll = 10 * time.Millisecond
	// followerPatience gives the leader, which usually has the same file, time to use its own.
	followerPatience = 5 * time.Second
)

// seed gives a new cluster the inventory named by --inventory. A cluster that has had one never reads the file.
func (s *server) seed(ctx context.Context, path, raftDir string) error {
	// The cluster had an inventory on that disk, and answers from the first one would drop the sensors added since.
	if damaged, _ := fs.Glob(os.DirFS(raftDir), "*.corrupt"); damaged != nil {
		slog.Warn("--inventory is not read after a damaged disk: if no other server has the inventory, restore or apply one", "damaged", damaged[0])
		return nil
	}
	lastTry := time.Now()
	for ctx.Err() == nil && s.registry.State().InventoryVersion == 0 {
		time.Sleep(seedPoll)
		if !s.cluster.Ready() || s.registry.State().InventoryVersion > 0 ||
			(s.engine.Leader() != s.engine.self && time.Since(lastTry) < followerPatience) {
			continue
		}
		csv, err := os.ReadFile(path)
		if err != nil {
			return fmt.Errorf("--inventory: %w", err)
		}
		if err := s.handler.SeedInventory(ctx, csv); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		lastTry = time.Now()
	}
	return nil
}
